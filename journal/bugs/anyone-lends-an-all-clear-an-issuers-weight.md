# Anyone could lend an all-clear an issuer's weight

**What.** The public's "open" weighed twice as much with an invented bulletin's name on it. A volunteer's list opened a shelter that an officer's list had closed three hours before.

**Found by** a model, reading the rule.

**Cause.** A bulletin had its issuer's class whoever told it. A lower teller could not replace the closure, but outweighed it once that had aged.

**Fix.** Step 4.7. An all-clear with no credible teller weighs no more than its teller. Against its issuer's warning, from a credible teller, it has no vote and queues the fact.

**Test.** `verdict` `TestThePublicGainsNoWeightByInventingABulletin`, `TestAnAllClearWithNoCredibleTellerOutweighsNoWarningOfItsIssuer`; `importer` `TestTheNewestListWins`. The drill's model follows the rule.

**Cost.** The rule changed, within version 3. A credible source's retelling now raises such a bulletin to its issuer's weight, once. Nothing checks a warning, or what a credible source tells.
