# A shared filter counted a message twice

**What.** `$share/g/reports/#` was allowed beside `reports/#`.

**Found by** a model acting as a tester, on running programs.

**Cause.** The test for overlap did not strip the group.

**Fix.** It does.

**Test.** `TestOverlappingTopicsAreRefused`.

**Cost.** None.
