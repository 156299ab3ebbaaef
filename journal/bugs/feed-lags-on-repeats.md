# A follower named another repeat than a list did

**What.** A follower of the change feed kept an earlier repeat as a hearsay fact's leading input, while lists and `/v1/fact` named the newest.

**Found by** the property that a follower ends equal to a fresh read, which had been told to overlook it.

**Cause.** The feed's hash left out every repeat, so that a system which writes back what it reads would fall quiet. But the row names one of them.

**Fix.** The leading input is always in the feed's hash, and the oldest repeat of the value leads. That had been [rejected](../echoes-and-moving-readers.md) when a relay's
repeats replaced each other. Repeats of different originals no longer do. An echo names the leading input, or no original, so it is a later repeat beside the lead and leaves that in place.

**Test.** `TestAFollowerHasTheRepeatThatLeadsAHearsayFact`, `TestEchoesOfHearsayDieOutAndLeaveNoFollowerBehind`, and the follower's property, which now overlooks nothing.

**Cost.** A hearsay fact's `reported_by` is that of its oldest repeat. The source of the leading repeat wakes the feed whenever it tells the same original again.
