# A 413 wedged a webhook

**What.** The same 37 KB were sent for ever, and later cases were never told.

**Found by** a model acting as a tester, on running programs.

**Cause.** A message was kept whatever the answer.

**Fix.** It is composed again with half as many cases named.

**Test.** `TestAMessageThatIsTooLargeIsMadeSmaller`.

**Cost.** Such a receiver has more cases only counted.
