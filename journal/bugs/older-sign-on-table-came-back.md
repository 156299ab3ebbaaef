# A restore or a rotation brought back an older table for sign-on

**Found by** a model, as tester.

**How it showed.** A group that had been taken out signed in again, after a rebuilt site was rotated and restored. A restore undid `sign-on off`. A table that a stolen root had signed outlived the runbook, and let its author in as an operator.

**Cause.** The edition with the highest number counted, and each folder numbered by what it held. A rotation voided the editions that its folder lacked, and kept all the others. A state volume had none.

**Fix.** An edition names those that it replaces, and rivals that differ turn sign-on off. Every rotation signs an edition that turns it off, since nothing shows whether the table is a thief's or the newest. Both raise `sign_on_off`. To count only the present root's table would be simpler, but would turn sign-on off at the upgrade of a network that once rotated. A store notes the editions in its folder, and lets nobody sign in during a loss of its documents.

**Test.** `TestNoRestoreOrRotationBringsBackATableForSignOn` and `TestAStoresFolderNotesWhoIsShutOutOnceItHasRoomAgain`.

**Cost.** After any rotation nobody can sign in until `sign-on set` is run again. The document has `replaces` and `rotated` in place of `number`.
