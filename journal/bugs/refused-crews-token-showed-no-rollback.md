# A refused crew's time token showed no rollback

**Found by** a model acting as a tester, on the real program.

**How it showed.** A crew that was enrolled after the snapshot got a 401, and 20 bridges that it had closed stayed clear.

**Cause.** The batch was refused before its time token was read.

**Fix.** A store reads the time token of a batch whose sender's serial it lacks, and looks into it as into any other. A revoked source is refused before that. A rehearsal signs tokens that show nothing, and an era whose suspicion an operator has ended raises no other.

**Test.** `TestACrewThatARollbackForgotShowsIt`.

**Cost.** A crew of a copy that runs at the same addresses can raise a suspicion, once for each of its eras.
