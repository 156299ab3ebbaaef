# Obeying the refusal of a rotation made a rival root

**Found by.** A model acting as tester, on real processes.

**How it showed.** A partner took an offline rotation from a file, and the stores refused it. Rotating again as they advised left the two networks under different roots for good.

**Cause.** The advice threw away a rotation that may already have left the folder.

**Fix.** The rotation stays, and a second follows it, whose `keeps` also names what the stores hold and the first left out. Signing those documents again would not do, since a node's
certificate carries its first credential. A store asks again for what it had declined once it holds another rotation. `sync` does not rotate by itself: like any online rotation, this one keeps what a thief has published.

**Test.** `TestASecondRotationKeepsWhatARefusedOneLeftOut`, `TestARotationTakesBackWhatAnUnpublishedOneLeftOut`, `TestARotationHasDeclinedDocumentsOfferedAgain`.

**Cost.** One more rotation. A partner on an earlier release goes on disowning what the first left out until it upgrades.
