# Ids that were linked just before a short cut were listed twice

**What.** A merge listed and counted one bridge under each of its ids. The tutorial's test failed on this now and then, and its line had been loosened.

**Found by** a failing test.

**Cause.** The link was looked at once a second, and checkpoints counted only if it was still down half a second after them. A shorter cut was taken to begin at the look before, so a link that had come since seemed to be its work.

**Fix.** A store looks as soon as a link goes down. Each replica says whether it had a link after it read its ranges, so the cut need only outlast that reading. The tutorial's line is as it was.
At first that was the only test, and 1 of 56 merges on crowded cores still gave two rows, perhaps since a replica had yet to hear of the cut. The older test now counts too.
To take a checkpoint whenever a link is agreed would not have helped, since the merge began before that.

**Test.** `TestIDsThatWereLinkedJustBeforeAShortCutAreListedOnce` and `TestTutorial`.

**Cost.** Every loss of a link now costs a round of checkpoints, however short it is. The reply to `past/held`, which stays within a network, has one more field.
