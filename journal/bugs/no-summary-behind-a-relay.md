# Heavy reports got no summary behind a relay

**What.** After 60 s a third network had 73 of 480 closed roads, and no summary.

**Found by** a model acting as a tester, on running networks.

**Cause.** An inventory gives no sizes, and each record was taken for 8 bytes when deciding whether a backlog was worth one.

**Fix.** The sizes are those of the relays' offers, or else of what is held, in every such decision.

**Test.** `TestHeavyReportsAreSummarisedBehindARelay`.

**Cost.** A pass through the queue twice a second while records are lacking. Not measured.
