# A state volume that had been full forgot a revocation

**Found by** a model, as tester.

**How it showed.** A source was revoked while the volume was full. Room was made, the data disk was lost later, and after the restore the revoked token reported.

**Cause.** The store wrote the file again only when its documents next changed.

**Fix.** It also tries every five seconds until it has.

**Test.** `TestAStoresFolderNotesWhoIsShutOutOnceItHasRoomAgain`.

**Cost.** None.
