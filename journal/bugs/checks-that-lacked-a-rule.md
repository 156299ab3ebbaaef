# Two checks that failed a right answer

**The audit called a split vote a double one.** `go run ./test/audit -seed 9401 -backlog 1000000 -patience 5m` failed one of 155,643 checks. A source had 361 cm in a summary, and
then reported 462 cm. The graver report counts at once and replaces nothing, so each had half of the source's one vote, and the fact was queued. That is
[the rule](../../docs/verdict.md#rows). The audit now passes two weighted inputs of a source only in that state: one from the summary and one not, of different values,
each with its share of one vote at most, on a fact that is queued as `incomplete-summary`.

**The drill's model sees one copy of a retry. This is not mended.** `entente drill --faults --workload field --scale 0.005 --step 1h --seed 9112` failed in both runs that reached the check,
with "has an input that the model lacks". Every input that it named had no weight, and both networks agreed. Two were traced. Each was a retry that had been
stamped again in a later era, after all the stores had been killed. The export shows the narrow first copy, which a higher number has outdone. The store keeps the second, as step 2 says, and it stands again by step 3.6.
The model allows such a copy only as `replaced`. To allow any role would blunt it, so it needs every copy.

`--seed 9114 --scale 0.02 --link satellite --step 2h` fails with the same words. Two of the inputs that it names have a small weight, 7 and 93, and none was traced.
The drill lists only ten problems for each network, so these may hide others.
