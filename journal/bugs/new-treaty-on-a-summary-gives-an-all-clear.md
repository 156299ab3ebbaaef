# A stricter treaty gave an all-clear on a summary

**What.** With the link down, a treaty with a longer window left a bridge settled open and in no queue, though all the records held its closure.

**Found by** a model acting as a tester, on running networks.

**Cause.** A row leaves out what the treaties of its day set aside. Only a revocation queued its fact.

**Fix.** Half of the basis now stands for the treaties alone. If a later treaty weighs otherwise than all of those, the importer lays the rows out again, each with a mark that queues its fact unless it shows a hazard. See [the options](../summary-caution.md).

**Test.** `TestAStricterTreatyQueuesWhatASummaryShowsClear`.

**Cost.** Such a treaty queues nearly every fact of a standing summary until it is fetched again. The basis changed, as it does with the rule's version. An earlier release's summary is taken for the first treaty's.
