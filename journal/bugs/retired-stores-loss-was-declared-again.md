# A retired store's loss was declared again, as a rollback

**Found by** a model acting as a tester, on the real programs.

**How it showed.** A sole store had a bad sector. The loss was accepted, and the machine replaced. A restore then declared and ended a second loss, labelled `rolled_back`.

**Cause.** The store that sealed a block had to confirm its damage, and a retired one cannot be asked.

**Fix.** If it cannot be asked, the declared losses alone decide.

**Test.** `TestARestoreDoesNotDeclareARetiredStoresBadBlockAgain`.

**Cost.** None known.
