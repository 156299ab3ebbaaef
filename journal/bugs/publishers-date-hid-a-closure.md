# A publisher's date hid a polled closure

**What.** A layer's rows changed while its date stayed six hours old, so a crew's older "open" set the new closure aside. A list that was dated back dropped its closures, and counted as a good poll.

**Found by** a model, as tester, on the real program.

**Cause.** A poll was treated as a file that somebody loads by hand: as a correction, or as late.

**Fix.** A new warning under an unchanged date is also a doubt as of the poll. A poll is never late, so its warnings are saved where no newer list has spoken, and it fails if it leaves a value out.

**Test.** `TestAPollsWarningCountsWhateverItsPublishersDateDoes`.

**Cost.** One more record for each such warning. An old copy may bring back a closure that came and went unseen, until the next poll.
