# A damaged drive moved the import point

**Found by.** A model acting as tester, on real processes.

**How it showed.** With one byte of its documents spoiled, a carried file failed to load, yet readers got its import point beside a revoked source's
all-clear.

**Cause.** Damage was heeded only for ending a loss.

**Fix.** After any entry is left out, no inventory of that file moves a point or is remembered.

**Test.** `TestACarriedFileWhoseDocumentsAreDamagedMovesNoImportPoint`.

**Cost.** None.
