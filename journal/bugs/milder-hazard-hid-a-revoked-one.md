# A revocation left a milder hazard, in no queue

**What.** A flood of 150 cm became one of 80 cm, settled and in no queue, when its source, its ruling's author or the officer who had linked its id was revoked. A leaver or an echo that parted ids did the same.
Apart from that, an id lost a ruled closure altogether when its link lapsed, if the closure stood only because a ruling of open had been withdrawn under a third id.

**Found by** the seeded model of linked ids, after a model that had not written it found it too lenient. It had let any hazard give way to a lesser one, and gave a leaver the allowance of an amendment.

**Cause.** The reasons `revoked`, `twin` and `link` were given only to a fact that showed no hazard. And a former id was judged without the rulings that it inherits before it lent its warning.

**Fix.** Those reasons are also given to a hazard if the revoked entry or the rival is graver, by more than the tolerance. A revoked ruling also queues a hazard while a counted report is graver, since a contest over it had shown that report. So does a ruling whose network has left, whatever the fact shows. A former id lends what it shows.
New seeds then found two cases in which a summary differed from the whole merge and did not say so. A former id that is queued as `incomplete-summary` now lends its ruled warnings, and ids that a treaty has joined get that reason beside a ruling, as parted ones do.
They also found a fact that a treaty's joining left with no value, and a ruled hazard that a parted id inherited over its own revoked report. Both are now queued.
And a link's preview now supposes that former members sign too, since that could complete the agreement unseen.

**Test.** `picture` `TestARevocationThatLeavesAMilderHazardQueuesIt`, `TestAClosureThatAWithdrawalRestoredIsLentAfterAParting`, and the model.

**Cost.** More hazards are queued beside twins and links that only warn.
