# The treaty page kept an old text, and lost edits

**What.** Version 1's text and preview stayed under the heading of version 2. "Open the text" discarded edits.

**Found by** a model acting as a tester, in Chromium.

**Cause.** An opened text was kept as if it were an edit, with no note of where it came from.

**Fix.** The editor follows the treaty unless it has edits, says which version it has, and asks before it discards. A preview goes with the treaty that it was made against.

**Test.** `TestTheTreatyPageFollowsTheTreatyAndLosesNoEdit`.

**Cost.** None.
