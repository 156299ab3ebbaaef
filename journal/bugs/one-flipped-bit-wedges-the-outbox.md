# One flipped bit wedged the outbox

**What.** Every command failed, or a live page was overwritten.

**Found by** a model acting as a tester, on running programs.

**Cause.** bbolt's list of free pages has no checksum.

**Fix.** The lock file keeps one. Rebuilding the list at each opening was rejected: it reads the whole file, in a goroutine whose faults cannot be recovered.

**Test.** `TestADamagedListOfFreePagesLosesNothing`.

**Cost.** The list is read twice more for each commit. It is unchecked for one commit after a power cut that loses the lock file's last write.
