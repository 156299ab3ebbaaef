# A check that failed a right answer, and one that was blamed for it

**The audit called a split vote a double one.** `go run ./test/audit -seed 9401 -backlog 1000000 -patience 5m` failed one of 155,643 checks. A source had 361 cm in a summary, and
then reported 462 cm. The graver report counts at once and replaces nothing, so each had half of the source's one vote, and the fact was queued. That is
[the rule](../../internal/model/verdict/README.md#rows). The audit now passes two weighted inputs of a source only in that state: one from the summary and one not, of different values,
each with its share of one vote at most, on a fact that is queued as `incomplete-summary`.

**The drill's model was right.** `entente drill --faults --workload field --scale 0.005 --step 1h --seed 9112` failed with "has an input that the model lacks", and so did
`--seed 9114 --scale 0.02 --link satellite --step 2h`. This entry once put that down to the model, which sees one copy of each report. It was the product: [a retry counted afresh](retry-after-a-power-cut-counts-afresh.md).
Seed 9112 passed once that was mended, with no change to the model. Seed 9114 passed after the model had followed two other changes of the rule. It allows no more than it did.
