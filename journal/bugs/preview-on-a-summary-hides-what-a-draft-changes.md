# A preview on a summary hid what a draft changes

**What.** A draft with a longer window was said to change no fact, with `picture_as_of` past every report. It made 50 bridges contested.

**Found by** a model acting as a tester, on running networks.

**Cause.** Rows leave out what today's treaty sets aside.

**Fix.** While a summary stands, a draft that weighs otherwise than every treaty so far is refused with a 409. Any other is answered, with null picture points.

**Test.** `TestAPreviewWaitsForWhatASummaryLeavesOut`.

**Cost.** Such a draft cannot be previewed until the history has come.
