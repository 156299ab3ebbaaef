# Two long values looked the same in the ruling dialog

**What.** They shared their first 200 characters.

**Found by** a model acting as a tester, in Chromium.

**Cause.** Only those were shown.

**Fix.** Each also shows where it parts from the others.

**Test.** `TestARulingWeighsOnlyWhatWasShown`.

**Cost.** None.
