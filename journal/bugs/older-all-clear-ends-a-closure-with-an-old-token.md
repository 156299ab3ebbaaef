# An all-clear that was seen earlier erased a closure with an old token

**What.** A crew closed a bridge under an hour-old token, and then entered "open" with an age of 30 minutes. The closure was superseded, and the bridge clear.

**Found by** a model acting as a tester.

**Cause.** Step 1 compares only the stamps' beginnings. It cannot read their ends, since a report that arrives late ends late too.

**Fix.** The store knows that the all-clear has an age. It makes that stamp begin before the closure's, which is still true, and step 3.4 then flags the closure.

**Test.** `api` `TestAnAllClearThatWasSeenEarlierEndsNoClosureWithAnOldToken`.

**Cost.** A report with an age of over 10 s waits for one more barrier. If it is saved before the closure that it follows, the bug remains: nothing stored says that it had an age.
