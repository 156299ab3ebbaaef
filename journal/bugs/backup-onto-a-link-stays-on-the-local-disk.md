# A backup replaced a symbolic link, and not its file

**Found by.** A model acting as tester, on real processes.

**How it showed.** `backup` to a link exited 0, and the file on the other volume stayed old.

**Cause.** `Stat` follows a link and `Rename` does not.

**Fix.** Every command that writes a file resolves links first, dangling ones too, and fails if the volume is away.

**Test.** `TestAFileIsWrittenWhereItsLinkLeads`.

**Cost.** None.
