# A replay after an upgrade withdrew a closure

**What.** Under 0.1.0 a topic retained `open`, and then said `closed`. After the upgrade a bridge replayed the `open`, and the bridge was settled open.

**Found by** a model acting as a tester, on running programs, before the change that caused it was released.

**Cause.** A topic's first report withdrew what the folder had said under 0.1.0, even if it was a retained message of any age.

**Fix.** Such a value leaves the old claim standing, so the two contest. Sending it in doubt was considered, but the topic's next retained message would not have ended that doubt.

**Test.** `TestAMessageThatMayHaveBeenRetainedLongAgoEndsNothingOfFormat1`.

**Cost.** A sensor whose first retained message after the upgrade is a real change is contested until its next.
