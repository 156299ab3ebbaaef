# A list that was loaded after a restore lost its closure to an older one

**What.** The backup and the newest list said closed. A lost list between them said open, and won when the partner handed it back.

**Found by** a model that tested the released programs from outside.

**Cause.** The importer took the history that it held for the whole, and sent nothing for an unchanged cell.

**Fix.** The recall gives the date of the last loss. Every value but the all-clear whose last word is from before it is confirmed.

**Test.** `TestAListAfterALossConfirmsWhatALostOneMayHaveLifted`.

**Cost.** After a loss, even an old row with its own time is confirmed once, and queues a fact on which a crew has since said otherwise.
