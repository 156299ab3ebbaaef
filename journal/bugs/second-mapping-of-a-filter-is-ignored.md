# A second mapping of one filter was ignored

**What.** Only the last was used, and the other's closure was dropped.

**Found by** a model acting as a tester, on running programs.

**Cause.** The flags were held in a map.

**Fix.** They are a list, so the overlap is refused.

**Test.** `TestASecondMappingOfOneFilterIsNotDropped`.

**Cost.** None.
