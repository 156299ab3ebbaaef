# A restarted sensor's flood loses to an old dry reading

**What.** A device restarts its numbering. Its fresh warning loses to an officer's report of five hours before, though the fact is queued. This is open, and no release had it.

**Found by** a model that tested the fix for retried warnings.

**Cause.** That fix takes the earliest time from every renumbered warning, since it may be a retry whose first copy has been superseded.

**Attempt.** Sparing reports that have a clock reading mended the story. But a device's clock then changed weights, and two properties of the rule failed, so it was undone. The earlier fix stays, since the bug that it mends queued nothing.

**Test.** The script of this name in `test/open`.
