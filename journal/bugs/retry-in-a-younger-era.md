# A retry in a younger era raised a false alarm

**What.** Two answers had the same inputs and stamps in a different order. A report with no token had been sent again after a new era began, and
was then flagged `arrived-later`, which escalates its fact if it disagrees. No value or status changed.

**Found by** the audit, seed 352 at `5ba3a22`.

**Cause.** A stamp with no earliest took its width from its latest tick. A new era's ticks start from zero, so the retry looked the narrower copy, and timed the claim.

**Fix.** All such stamps are equally wide, so the earlier era's stands.
