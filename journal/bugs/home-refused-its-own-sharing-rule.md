# A network refused its own sharing rule, and its partner's import point stood still

**Problem.** Once sharing rules were among the documents that a partner floods, `TestAPartnerFillsEachOfItsBudgets` never converged, and the fault drill took tens of gigabytes. They were first taken out of the flood, which only hid the fault.

**How I knew.** Both networks of the simulation held the same 168 reports and the same picture. But their policy versions differed, and Norvale's import point for Tessaly did not move for ten minutes.
In the drill, Tessaly's stores logged `share of tessaly: over its budget`.

**Cause.** The flood hands Norvale rules that Tessaly's root has signed, and that Tessaly's stores have never seen. Norvale keeps the one that crosses the line, as it does of every kind. Tessaly took its own documents from a link only up to the line.
So Norvale held two rules and Tessaly one, for good. An import point names the edits under which it omits a kind, and the reader must know the same ones.

**A wrong guess** was that the stores were using the memory, by copying history or exchanging documents without end. In the stalled drill, each stayed near 1 GB for 15 minutes. The drill's own process grew from 0.4 to 6.8 GB, ever faster.
It waits half an hour for a merge, and its clients meanwhile keep every answer for the check, with histories that go on growing. That would explain the growth, but I took no heap profile.

| Option | Outcome |
| --- | --- |
| Stop the flood short of the budget, as for credentials | Reasoned. It changes the test and leaves the stall. |
| Call the partner overdrawn, and let none of its rules count | Reasoned. A relay would then pass restricted kinds on, and a reader would lose its marks. |
| Let home keep one document past the line too | Reasoned. Each of the partner's stores can admit a different last one, so they could still differ. |
| **Home takes every rule that its own root has signed** | Chosen. Nobody else can make one, and those of a replaced root are refused as before. |

**The same gap the other way round.** `share set` would sign past the budget, and partners would refuse the rule. Their import points would stand still, and a relay would not hear of a narrowing.
It now stops at three quarters of the budget, as stores do. An edit takes about 370 bytes, so that is some 2,000 edits. The price is that a network which gets so far needs a treaty before its next edit. It can still pause a partner.

The tests are `TestHomeTakesEachOfItsSharingRulesThatAPartnerHolds` and `TestAnOperatorSignsNoSharingRuleThatAPartnerWouldRefuse`.

**The drill afterwards.** Each seed of `entente drill --faults --workload field --scale 0.005 --step 1h` ran once, on five to eight cores that other tests were using too.

| Seed | Flooded sharing rules | All processes' peak, GB | Outcome |
| --- | --- | --- | --- |
| 9112 | Yes | 12.5 | Passed. Before the fix it had not merged after 15 minutes. |
| 4901 | Yes | 6.4 | **Failed** during the cut: a flood of revocations did not finish within its two minutes. |
| 4902 | Yes | 11.1 | Passed |
| 4903 | Yes | 13.2 | Passed |
| 4904 | No | 9.1 | Passed |

I think that the other tests starved seed 4901. Tessaly, which was cut off and held no rule, took 46 s over an emptied disk in that run, against 3 to 21 s in three others. That is not proof, and the seed was not run again.
