# A restore voided its own token, and blamed the stores

**What.** A network was started again from a folder older than a rotation. The backup brought the rotation, and the restore stopped with "catching up or has no majority".

**Found by** a model acting as a tester, as a lead.

**Cause.** A former root's token was taken for one whose key had yet to arrive.

**Fix.** It gets 401, with the cause and the remedy. The restore still stops: to leave the rotation out would revive the former root.

**Test.** `TestARestoreThatVoidsItsOwnTokenSaysSo`.

**Cost.** None.
