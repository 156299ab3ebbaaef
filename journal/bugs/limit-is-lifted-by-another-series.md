# A bulletin's load limit was lifted by another series

**What.** A desk told a flood notice's 5 t, and then a survey's 40 t of the same issuer. The fact was settled on 40 t, in no queue.

**Found by** a model that reviewed the rule.

**Cause.** Only warnings and listed restrictions asked for an order by name.

**Fix.** Where an attribute has no `hazard_at`, a more cautious number does too.

**Test.** `verdict` `TestOnlyItsOwnSeriesLiftsABulletinsLimit`.

**Cost.** An issuer whose names give no order has its lowest limit shown, and queued, until a ruling or a credible report.
