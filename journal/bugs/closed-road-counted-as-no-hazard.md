# A closed road counted as no hazard

**What.** A road's segments had been seen open, and an officer closed the whole road. Totals and the situation report had no road with a hazard. And both ids of a proposed pair were counted as settled.

**Found by** a model, as a tester of real processes at `ef412895`.

**Cause.** A whole was left out whenever one of its parts had a fact.

**Fix.** A whole counts for a hazard of its own that no part has. It adds nothing to a sum that its parts are in. The later id of a proposed pair counts as contested.

**Test.** The model of `TestHazardsPassBetweenPartsAndWholesAndNothingElseDoes`, and `TestTotalsCallOnlyOneIDOfAProposedPairSettled`.

**Cost.** Such a road is one more thing in the count, beside its segments. One network's proposal moves an id out of the settled figure until it is answered.
