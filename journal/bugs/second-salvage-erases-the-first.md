# A second salvage erased the first

**Found by** a model that tested release 0.3.0 as real processes.

**How it showed.** A dying disk was salvaged twice to one name. A file of 486 records was replaced by one of none.

**Cause.** A file was protected only if its extent could be read, and a salvage has none. A backup that was damaged there was unprotected too.

**Fix.** The label alone protects a backup or a salvage.

**Tests.** `TestNoFileReplacesASalvage`.

**Cost.** Each salvage needs a new name.
