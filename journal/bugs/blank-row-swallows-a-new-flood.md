# A blank row hid a new flood in another row

**What.** A feed had closed a road, and a crew had since seen it open. Its next list had that row blank and another flooded, and the road stayed clear. No release had this.

**Found by** a model that tested the fix for a blank beside a milder row.

**Cause.** That fix chose the blank row, for which nothing is sent, and its rivals were not doubted.

**Fix.** Each warning or restriction that such a row displaces is sent as a doubt.

**Test.** A story of `TestNoOtherRowEndsAHazardWithoutEvidence`. The tester's script failed before the fix, and passes with it; the story was not run without it.

**Cost.** Such a fact is queued.
