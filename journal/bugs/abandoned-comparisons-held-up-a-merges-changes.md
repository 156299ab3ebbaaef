# Comparisons that nobody waited for held up an officer's

**What.** One reader gave up on `/v1/merges/changes` again and again for 15 s. Over 10,000 goroutines stayed queued, and an officer was told "0% compared" for over 30 s.

**Found by** a model that tested the released program.

**Cause.** Each partition of each new period had a goroutine that waited for a worker, whatever had become of its caller.

**Fix.** The work waits in a list, and counts who waits for it. What has not begun is dropped once nobody has asked after it for 10 s.

**Test.** `TestComparisonsThatNobodyAsksAfterAreDropped`. On real nodes the officer is told after 11 s, and 133 goroutines are left.

**Cost.** A client that asks less often than every 10 s moves a comparison on only for 10 s after each request. What was compared is kept.
