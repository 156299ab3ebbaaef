# The retry of a lapsed warning looked new

**What.** A gauge with no clock sent a reading of 35 cm again after six weeks, under a new time token. That took the depth from 200 cm to 35 cm, in no queue.

**Found by** a model, as a tester of real processes at `ef412895`.

**Cause.** A retried warning keeps its new stamp, since the rule times it by both copies. The first had lapsed.

**Fix.** A warning that comes again over three weeks after its first copy is saved with no lower bound, as a restriction is. It is heard, and ends nothing.

**Test.** `TestARetryOfAWarningThatHasLapsedEndsNoGraverOne`.

**Cost.** If it was truly said anew, it is overdue as it arrives. Copies that earlier releases stamped stay as they are.
