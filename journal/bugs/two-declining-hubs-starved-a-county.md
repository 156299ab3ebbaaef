# Two hubs that declined a kind starved a county

**What.** A utility reached only one hub, and a county only the other. Both hubs had declined meters. A meter's outage never reached the county, which went on showing it as clear.

**Found by** a model that tested the released program.

**Cause.** The second hub took the county for a neighbour that held the kind, and so never asked the first. Its look for records that nobody offers left out the declined lanes.

**Fix.** A neighbour that needs a stream does not count as holding it. The look covers all that a network fetches, for itself or for a neighbour.

**Test.** `TestTwoHubsThatDeclineAKindStillCarryIt`.

**Cost.** None.
