# A follower missed a reinstated closure

**Found by** a model acting as a tester, on the real program.

**How it showed.** An officer ruled a road open while its closure was recalled. The closure was reinstated, and reopened the ruling. A follower that was away while the stores restarted kept the road as clear. The past also gave the closure for the time before.

**Cause.** The mark that reinstates was private. Checkpoints and bookmarks leave that lane out, so nothing had come since.

**Fix.** The mark is now a second copy of the twin, in the home-only lane. The feed finds its thing as any other, and an earlier frontier says whether the record was recalled at that time.

**Test.** `TestAReinstatementIsAChangeAndLeavesThePastAlone`.

**Cost.** One more home-only record for each reinstatement. No release wrote the earlier mark.
