# A rollback that a drive showed was not declared

**Found by** a model acting as tester, on real processes.

**How it showed.** A partner handed back, on a drive, reports that no store had. They were stored, and no loss was ever declared.

**Cause.** Blocks from any archive skipped the check, which is right only for home's own backup.

**Fix.** A block is checked unless home made the archive.

**Test.** `store` `TestARollbackIsDeclaredWhenADriveShowsIt`.

**Cost.** While a store that may hold such reports is away, the import can fail, and has to be repeated.
