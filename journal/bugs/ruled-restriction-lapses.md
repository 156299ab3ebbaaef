# A ruled restriction lapsed in no queue

**What.** A bridge was ruled restricted. A treaty took away its author's power, or the author was revoked after a later report, and the bridge was open.

**Found by** a model that reviewed the rule.

**Cause.** Only rulings of warnings outlasted either.

**Fix.** Such a ruling queues its fact while it is more cautious than the value shown, until it ends or is overruled.

**Test.** `verdict` `TestARuledRestrictionLapsesIntoTheQueue`.

**Cost.** None known.
