# A webhook gave an older value as before

**What.** A message said that a road had been restricted, though it had since been open for 15 seconds.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** The earlier state was read from the past, and the label that said it was unsure was dropped.

**Fix.** An unsure past gives no `before`.

**Test.** `TestBeforeIsNeverAnOlderValue`.

**Cost.** Messages about busy partitions have `before` less often.
