# A network that went back a release showed its partner's closures as open

**Found by** a model acting as a tester, on the real programs.

**How it showed.** Two networks upgraded, and one went back to `46fe55e` from its backup. Each closure that the other then reported with an age was `settled open` there, though queued.

**Cause.** `reads-marks` cannot be taken back, so warnings kept getting a mark that the old release cannot read.

**Fix.** A watch already shows which release asks for it. A store marks no warning while a partner's last watch was of an earlier one.

**Test.** `TestAPartnerThatGoesBackAReleaseCanReadClosures`.

**Left.** `going-back-hides-a-closure`. On real processes, closures saved through each of three stores after the link returned were read. One from before the partner went back, and one from while it was down, were not.
They are sealed with their mark, so only upgrading again helps, which showed all five closed. A store also marks warnings from its own restart until that partner watches it.
Never marking a warning would make `unmarked-note-softens-a-hazard` everybody's.

**Cost.** None to formats or the link. `unmarked-note-softens-a-hazard` applies again while the partner is back.
