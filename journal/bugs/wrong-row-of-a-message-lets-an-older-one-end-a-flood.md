# A message's wrong row let an older one end a flood

**What.** A gauge's batch had 5 cm and then "90 cm". The fact became 5, in no queue.

**Found by** a model acting as tester, on the real programs.

**Cause.** The agent left out what it could not read, and took the newest of the rest for the newest.

**Fix.** It keeps what is known of each skipped word, as the importer does. If one may be a fact's newest, the fact's other rows go as doubts, unless they are hazards.

**Test.** `TestARowThatCannotBeReadLetsNoOlderOneEndAWarning` in `internal/tool/fieldagent/payload_test.go`.

**Cost.** Those readings have no weight, and the fact is queued until the sensor's next good message.
