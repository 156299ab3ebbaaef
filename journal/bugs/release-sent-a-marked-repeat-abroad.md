# A release sent abroad a repeat that its sender had marked

**What.** `held-back list` showed a repeat that its sender had marked home-only, and `held-back release` sent it to the partner with its note.

**Found by** a model that tested the released program.

**Cause.** The list could not tell such a repeat from one that an earlier release had kept on suspicion.

**Fix.** A store now notes every report that it keeps. From the era of the network's first checkpoints on, only those are listed.

**Test.** `TestTheOperatorReleasesWhatWasHeldBack`, `TestAMarkedRepeatIsNotHeldBackAfterARestart`.

**Cost.** One private record for each kept report. A marked repeat from before release 0.3.0 is still listed, since it has the very bytes of one that was kept.
