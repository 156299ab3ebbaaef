# Each life says how its logs are divided

**Problem.** A utility's note on a substation reached a third agency within 15 s of its joining, through a relay. The only controls were a flag that each sender had to remember, and a pause.
Logs are sealed ranges that mix all kinds, and an import point vouches for whole ranges. So to withhold a kind, its records must lie in logs of their own, and whoever lacks them must know it.

## Which logs hold what

Only the chosen options were built. The others were reasoned.

| Option | Why not |
| --- | --- |
| Blank the restricted leaves of a block as it leaves | A held range would no longer mean held records, and the blanks would count the secrets. |
| Set `home_only` by rule | It is part of the id, so a retry would count twice. Nor could it be undone. |
| List the lanes in the treaty | It needs the consent of those who are to be excluded. |
| List them in the network's own document, by number | Two copies of a folder could give one number two meanings. The remaining kinds would need new lanes too, which `1d8e3fed` refuses, so it would get no closures at all. |
| Name a lane by a hash of its kinds | The same for `1d8e3fed`, and four formats would change. |
| Look into the blocks | A relay that lends a summary has no blocks, and one stale write would spoil a log that had been offered. |
| **Each life states the kinds that it keeps apart** | Chosen. A life has one writer, so there are no rivals. No format changes, other kinds stay in lanes 0 and 1, and a life with no statement is simply mixed. |

It costs one statement of about 400 bytes for each start of a store, and for each store at each change of the restricted kinds.

## Stored history

The first plan was a command that copies all mixed history and then signs that it is replaced. That doubles the disks and repeats the merge. It would also be needed nearly always, since a partner lacks the last second's reports.
Now stores copy by themselves, and only what an excluded member's inventory lacks. If the partner is up to date they copy nothing (`TestARuleCopiesNothingThatItsPartnerHolds`). The same loop mends stale writers, lost statements, and an old partner that cannot read the lanes of a rule that has been lifted.

An inventory may be out of date, so it is the importer that checks what it holds. The origin names the mixed spans, and the importer waits for them. That shows it how long those logs are, which the threat model admits.

The note of a copy names the copies too, and counts only where they are held. A signed document would outlive a restore that had lost them.

## The mark

An origin gives a point only to a reader that names all that the point leaves out. So no version is compared, and `share set` never has to refuse for a partner's sake.

A restricted kind is relayed among those who may have it. A relay takes documents before records, so it cannot hold a report without the rules that stood when that was made.

## A store that missed the rule

At first a store without a lease refused only the lanes of restricted kinds. Reports from before a kind's first rule are in the plain lanes, so a store that was cut off still gave them away after `share set` had returned.

| Option | Outcome |
| --- | --- |
| `share set` names the stores that have not confirmed | Built first, and removed. It warned of the leak, and did not stop it. |
| The store first takes its gateway's documents | Reasoned. A site that is cut off has its gateway with it. |
| `share set` fails until every store has confirmed | Kept, but it is not enough. A leak could still follow a failure, until the operator stopped the store that was named. |
| **A store gives nothing over a link without its lease** | Built, taken out, and [put back](bugs/sharing-rule-was-said-to-be-in-force.md). It ends the leak, but the last survivor of three stores no longer sends its backlog. |

A lone survivor sees just what a cut-off store sees while the other two take a rule, so it cannot send in one case and keep silent in the other.
So every network pays, with rules or without. But a report that waits for a majority crosses later, and one that has leaked cannot be recalled.

## The model

`internal/model/sharing/model_test.go` has three networks with cuts, relays, summaries, drives, rival edits, stale writers, lost copies and an old partner.

**It broke my first design,** in seed 423. There a reader took any point that left out only kinds which it was marking. But a reader that is catching up marks the kind too. It took a relayed point that had been made for an excluded member, found it later than the grant, and ended the mark without the records.
An omission now names the origin's edits, and the reader must find the kind *withheld* under the same ones. Seed 1362 then showed an inventory for a trusted member passing to an excluded one whenever it listed no restricted lane, which says that there were no such reports. After both mends, 5,000 seeds pass.

| Without | Seeds of 100 that fail |
| --- | --- |
| The wait after widening | 2 |
| The test of omissions | 9 |
| The look for the copies that a note names | 40 |
| A new life for each division | 88 |

With real stores, `TestTwoWorldsThatDifferInRestrictedReportsLookAlikeToTheExcluded` passed 30 seeds; `SHARING_SEEDS=100-199` chooses others. A real `1d8e3fed` went on getting closures of other kinds with its import point held, caught up by copies when the rule was lifted, and showed the mark once it was upgraded.

Before the release, seeds 100 to 159 were run once each, of that test and of `TestKillsWhileARuleIsAppliedToHistoryLoseNothing`, which until then had had one seed. All 120 runs passed, and 485 of the kills came while the partner still lacked reports.

## Cost

`entente drill --scale 0.03 --seed 7 --step 12h --sample 200 --writes 5 --reads 1`, and then three times with `--again`, by turns, on four cores of a busy machine. That is 3.6 million reports on an open link.

| Build | Merge, seconds | Stores' core-seconds | Link, MB | Disk, MB |
| --- | --- | --- | --- | --- |
| Before | 5.9, 7.7, 6.3, 6.2 | 19.8, 26.4, 21.4, 21.5 | 31.89 | 64 to 65 |
| With no rule | 4.8, 6.5, 6.7, 7.0 | 16.5, 22.3, 22.7, 23.9 | 31.85 | 62 to 63 |
| `--restrict road` | 6.0, 8.0, 5.9, 7.4 | 20.3, 26.9, 20.4, 24.4 | 32.87 | 62 to 64 |

A restricted kind adds 3.2% to the bytes. Its mean times are 5% over the old build's and 10% over those with no rule, but runs of one build differ by 30%, so these runs cannot settle that.

`90576898` then ran by turns on 32 idle cores, at `--scale 0.15 --seed 49071 --sample 100`. The first of each row came directly after its storm. Every check passed.

| Build | Merge, seconds | Stores' core-seconds | Link, MB | Disk, MB |
| --- | --- | --- | --- | --- |
| With no rule | 2.66; 2.59, 2.53, 2.44, 2.62, 2.49 | 54.8; 52.9, 51.4, 50.7, 54.2, 52.0 | 143.1 | 369 to 370 |
| `--restrict road` | 2.86; 2.82, 2.84, 2.75, 2.90, 2.88 | 63.9; 65.1, 64.5, 63.3, 65.7, 65.7 | 147.6 | 386 to 388 |

By the medians the rule adds 12% to the time, which **misses** the target of 10%. It adds 25% to the processor time, which was not profiled, and 3.2% to the bytes.

The worst case is a rule that is signed just as the link returns, so that the whole backlog is copied within the merge. One such run passed its check in 34.5 s and 101 core-seconds, with twice the disk.
Its urgent picture took 31 s, so urgent lanes are now copied first. That change was not timed.
