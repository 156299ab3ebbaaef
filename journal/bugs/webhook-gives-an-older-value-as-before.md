# A webhook gave an older value as before

**What.** A message said that a road had been restricted, though it had since been open for 15 seconds.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** The earlier state was read from the last checkpoint, which can be minutes old in a busy partition.

**Fix.** `before` is left out if a report since that checkpoint gave another value on the same side of the hazard. Leaving it out whenever the past is unsure was tried first, but the very report that begins a hazard often makes it so.

**Test.** `TestBeforeIsNeverAnOlderValue`.

**Cost.** A message takes one more read of the logs.
