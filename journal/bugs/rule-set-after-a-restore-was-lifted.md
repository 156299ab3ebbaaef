# A rule that was set after a restore was lifted by an earlier one

**What.** After a restore, `share set --with nobody` succeeded. The partner then handed back an older widening, and later reports crossed.

**Found by** a model acting as a tester.

**Cause.** The command signed nothing, since the restored rule read the same.

**Fix.** A network that has lost data signs every restriction. It is then a rival of the lost widening, and the stricter counts.

**Test.** `TestARuleThatIsSetAfterALossOutlastsALostWidening`.

**Cost.** There, each repeat of the command uses one of the network's edits.
