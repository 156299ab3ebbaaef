# The drill's model knew nothing of a retry's later copy

**What.** Two fault drills failed their check, on seeds 861004 and 861005. In each, one fact was contested on its more cautious value, where the model had it settled.

**Found by** the drill, on crowded cores. A model traced both from the stores' files.

**Cause.** The checker was wrong. The rule times a warning or limit that came again as both a retry and news, which can take a margin away. The model reads an export, which shows only the first copy. In both facts one input ended later than its exported report, in one of them in a later era.

**Fix.** If an answer is contested for want of a margin, and differs from the model, the model judges once more, told which inputs show a later copy. Status, value, rule, rank, roles and weights must then all be equal. It can excuse no settled answer.

**Test.** `TestACopyExcusesOnlyAContestThatItsInputShows` has the first fact's counted reports. The second fact was only read against the model's code.

**Cost.** The check now accepts a second verdict for such a fact, and takes the product's word that the copy exists. A model that had not written it agreed that the checker had been wrong, but found it slightly looser than before: it would miss a product that invented a later copy, which could excuse a needless contest. It also marked all-clears, which is mended.

**Again.** The model had dropped such a report's start, where the rule keeps the first copy's. That failed seed 9401, on which an older report weighed 1 in the model and 0 in the product. A model that had written neither traced it, and the start is now kept (`TestAReportThatCameAgainKeepsItsStart`).

**A third time.** Seed 9404 failed on two facts whose status and value were right. A report that had come again in a later era weighed 15 and 0 in the product, which times it by its last copy, and otherwise in the model, which timed it by its first.
The model's second judgement now gives it the stamp of step 2, from its first copy's earliest to its last's latest. That may excuse other weights too, if the status and value are the model's own. It still excuses no other settled value (`TestACopyExcusesOtherWeightsButNoOtherSettledValue`).
On that drill's stores, all twelve facts with such a report then matched exactly, where eight had.
