# A failed salvage locked the agent for ever

**What.** After a full disk and a damaged page, every command hung.

**Found by** a model acting as a tester, on running programs.

**Cause.** bbolt panicked while it held the file's lock, and its mapping kept that.

**Fix.** The agent opens the file itself, and unlocks it after a panic.

**Test.** `TestASalvageThatFailsCanBeTriedAgain`.

**Cost.** None.
