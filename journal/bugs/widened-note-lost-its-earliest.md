# A widened note lost to an old report, or ended a closure with no token

**What.** A volunteer gave 5 t and then 10 t, each with an age, and a crew's 40 t of five hours before was shown. An aged "open" superseded its device's closure that had no token. Both facts were queued.

**Found by** a model acting as a tester. [An earlier fix](held-all-clear-with-a-reading.md) caused both.

**Cause.** The store dropped the second note's earliest. A report with none fades no older one, and step 1 takes it to start when it ends.

**Fix.** The stamp is widened only to a tick past the other report's. Its earliest is left alone if that would cost it weight and the graver report would not hold.

**Test.** `api` `TestAVolunteersSecondNoteStillOutweighsAnOldReport`, `TestAWidenedNoteEndsNoClosureWithNoToken`.

**Later.** No stamp is widened any more: the rule has [one test of order](../devices.md).
