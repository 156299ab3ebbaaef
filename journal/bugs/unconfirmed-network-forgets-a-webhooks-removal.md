# An unconfirmed network forgot a webhook's removal, and its backup said nothing

**What.** One store came back on an old disk while the only other holder of a webhook's removal was away. The removed receiver was sent home-only hazards again. A backup that was taken then gave no warning.

**Found by** a model that listed what the label `unconfirmed` left out.

**Cause.** Neither looked at the label of its own read.

**Fix.** While the list of webhooks is unconfirmed, they are treated as after a loss: they go on, with nothing home-only or restricted, and an alarm says so. A backup's label says that it is unconfirmed. The command warns, and keeps an earlier backup that was confirmed.

**Test.** `TestARemovalThatOnlyAnAbsentStoreHoldsLetsNothingHomeOnlyOut`.

**Cost.** If one store restarts while another is dead, a `--home-only` receiver gets only counts of home-only cases until the dead one is back or replaced.

**Still open.** A revocation can be forgotten in the same way, if the node's folder went back with its disk. The stores then have the very bytes of a plain restart beside a dead store, and to refuse every token would stop a network that has had one failure.
