# An audit of the features of 0.3.0

**The problem.** [The first audit](audit.md) covers the brief's promises and [the seven guarantees](../docs/guarantees.md). Nothing outside the product had checked sharing rules,
linked ids, overdue facts, the past, lasting cursors, alerts, bulk rulings or self-repair. A model that wrote none of the product listed their promises from the manual,
recorded clients while nodes failed, and checked that record. It found five faults in the product. Four no longer show, and one is a known issue. [The release checks](#the-release-checks) were made on `90576898`.

## Method

    python3 journal/experiments/audit/load.py ./entente record --seed 7    # five to ten minutes, and about 500 MB
    python3 journal/experiments/audit/check.py record
    python3 journal/experiments/audit/check.py --doctor record

[The harness](experiments/audit/load.py) shares no code with the product. It runs three networks as 16 processes, and uses only the HTTP API and the commands.

- **Clients.** Crews retry at other stores and leave their first calls hanging. Readers use some twenty routes. Officers link ids and rule in bulk. Followers take one cursor to any store, and a webhook's receiver refuses one message in seven.
- **Faults.** Each network has one at a time. A store is killed, paused, wiped, or cut off one way or both. Gateways stop, lines are cut, a majority goes down, or the power fails.
- **Sharing.** The rules of eight kinds keep changing. Four times in a run, two networks restrict a kind while the third is cut off and lacks their history. It then returns by a link, by a relay alone, by a drive, or by a line so slow that a summary leads.
- **Leaks.** Every report has a number that no other text has, in its note, and for a third of the crews' reports in its thing's id. The checker searches every answer for those numbers.
- **The lines.** Each line ends TLS with the keys that the harness made for its gateways, and unpacks watches, bundles and Zstandard frames. Those bytes are searched for home-only and withheld reports. As a control, the checker gives the share of permitted crossings that the search found: 99% and 96% in the runs for the release.
- **Clocks.** One device in each network has a clock that is 20 to 40 minutes out, and drifts by up to 1%. The record has the true moment of each of its reports.
- **The end.** All that every store holds is read twice: under the last rules, and once they are lifted.

The checker uses only what clients sent and were told. Where a rule or a statement may or may not have taken effect, it allows both.
With `--doctor` it alters one entry of the record for each promise, and that promise's check must then fail. On seed 8, all 40 checks caught their lies.
On seed 322400, 46 of 48 did, including the seven that were added since. One of the other two had no passing entry to alter. The other, that a merge lists no report from home, missed its lie. Its record is gone, but the code shows how that can happen: the lie named a thing of the last network, and so was none in another network's list, and only about nine entries are altered. Each network's thing is now tried. That has not been run on a new record.

## The promises, and how they fared

These are the sums of seeds 7 and 8, on `d80c917d`. Each promise held unless its row says otherwise.

| Source | Promise | Checks |
| --- | --- | --- |
| P1, P2 | Every store ends with every saved report that it may have | 40 stores' holdings |
| P2 | A report keeps its id, content, source and authority, copied or not | 812,191 |
| P3 | Each report is listed and counted once, and a copy is no second input | 40; 223,932 |
| P4 | Stores agree. Once the rules are lifted, so do networks and their digests | 715,855; 20 |
| P5 | A list has all that was saved before its import points, or says which kinds it lacks | 786, of which **5 broke** |
| P5 | No client sticks, no node exits, and every import point catches up | 461 |
| P6 | No fact is clear against a closure that its answer claims to include | 167,597 |
| [Sharing](../docs/sharing.md) | No withheld report, note, id or link is shown to an excluded member | 9,705 answers |
| | Exports, lineage and webhooks leave out a restricted kind | 24; 723 |
| | A withheld kind is partial on every route, and a partial fact is never clear | 55,029; 118,036 |
| | No other kind is partial, and the mark ends after a widening | 716,485 |
| | Totals count no partial fact as settled | 17 |
| [Linked ids](../internal/model/sameas/README.md) | An id that is linked to a closed one is never clear | 28,111 |
| | Ids are joined only by agreement, and then have one verdict | 20,569; 10,159 |
| [Age](../internal/model/verdict/OVERDUE.md) | A fact past its `until` is overdue and not clear, and its hazard stays | 89,289 |
| | It is not overdue early, while no network has lost its clocks | 1,129 |
| [The past](../internal/service/past/README.md) | `known_at` shows nothing that came later | 3,372 |
| | It shows all that was known, or else is unsure and not clear | 879; 2,211 |
| | A past export is not clear against a closure that was saved at home | 1,375 |
| | A merge lists each new thing that it brought, and no report from home | 283; 8,494 |
| | Its changes come within a minute, which is this audit's own bound | 21 |
| [The feed](../docs/reference/webhooks.md) | A cursor outlives its store, and its follower's copy equals a fresh list | 3,734; 107,081 |
| | The feed and a webhook alert of every hazard | 40,067; 2,151 |
| | One `webhook-id` has one body, rightly signed | 723 |
| [Bulk rulings](../internal/service/assignments/README.md) | A preview proposes the cautious value, and a ruling is refused if its inputs have changed | 4,668; 667 |
| | A retried ruling is saved once, and stands until it is undone | 5,994; 3,969 |
| [Self-repair](../internal/cluster/selfrepair/README.md) | A wiped store's copies are made again, and the network then serves without a second store | 10 |

## Every run

All ran on three to seven cores of a machine that was busy with other work. An empty cell was not counted.

| Seed | Commit | Calls | Saved reports | Faults | Edits of rules | What broke |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `82b957f1`, or just before | | | 13 | 5 | Only the wording of `unsure`. It was a trial of 40 s. |
| 2 | The same | | | | | A and B. It was stopped while it waited for B. |
| 3 | The same | 13,333 | 14,222 | 64 | 30 | A |
| 4 | `62bab9cb` | | | | | C, which ended the run, so nothing else was judged |
| 5 | `95aa895c` | 33,816 | 26,811 | 80 | 37 | D, slow merges, and a store that vanished |
| 6 | `84093e00` | 20,063 | 17,966 | 67 | 39 | D |
| 7 | `d80c917d` | 21,835 | 20,110 | 83 | 30 | D |
| 8 | `d80c917d` | 22,612 | 20,718 | 91 | 44 | D |
| 322400 | `033bbab3` | 33,482 | 29,181 | 150 | 41 | E. The load also overran its own time, since it kept resending large batches that took over 1.5 s to save. |
| 107400 | `90576898` | 20,830 | 19,917 | 90 | 40 | Nothing |
| 107401 | `90576898` | 15,954 | 15,054 | 68 | 36 | Nothing |

| | Finding | Outcome |
| --- | --- | --- |
| A | `known_at` gave an all-clear, and was not `unsure`, though a closure had been saved and read before that time. In all, 11 of 746 sure answers lacked a known report. | [Fixed](bugs/past-misses-a-saved-closure.md) |
| B | One merge's changes never came, since two imported blocks overlapped. Most answers said "96%; ask again". | [Fixed](bugs/overlapping-blocks-hid-the-past.md). The same stores then answered. |
| C | A network declared a rollback that had not happened, and refused reads and writes. After a power cut its three disks had been wiped in turn, and an old time token came while its signer was starting. | Fixed in `a3e3d700` |
| D | An answer with `known_at` does not list the withheld kinds beside its import points. Its rows are marked partial, but a missing row is not explained. | It did not show in the last three runs. |
| E | All four stores refused one merge's changes for the 215 s that they were asked, since they lacked its records or could not tell them from later ones. It had come by a relay after a first sharing rule, and disks had been wiped and repaired. | Not traced. It is in [the known issues](../docs/reference/known-issues.md). |

Three more things were seen, and not explained:

- In seed 2, `/v1/merges` listed one cut twice for each partner.
- In seed 5, 4 of 53 merges took over a minute to compare, on three crowded cores. Lists of about 200 changes often took 30 to 45 s.
- In seed 5, a store's process ended at about the time that it was paused, with no panic and no line in its log. A signal from outside the test is likely. The harness now records exit codes, and it has not recurred.
  By the code, only three signals could end a store without a word. It now ignores SIGPIPE, and logs SIGHUP before it stops. That store logged to a file, and shared its process group with others that lived, which leaves a signal meant for it alone, such as SIGKILL for want of memory.

## The release checks

All ran side by side on `90576898`, on one machine of 32 cores. Each had a network namespace of its own and new seeds, and none was run twice.

| Check | Seeds | Result |
| --- | --- | --- |
| This audit | 107400 and 107401 | Both passed all 47 checks. |
| A second recorded load, with old disks, revocations and new treaties | 107100 to 107104 | **All five failed one check,** that both networks end with the same facts. Every other check held. |
| `drill --faults --workload field --scale 0.005 --step 1h`, with `--stores 5` on odd seeds | 107200 to 107209 | All ten passed. |
| The simulation | 105000 to 106999 | All 2,000 passed. |
| Reproductions of earlier faults, driven from outside | | Of 361, **five failed.** |
| [Upgrades](experiments/audit/upgrade.py) from 0.1.0, `46fe55e` and `1d8e3fed` | 107300 | All three passed, with 35,934, 36,048 and 50,894 saved reports. |

These promises were added to the audit for the release. The counts are the sums of its two seeds.

| Source | Promise | Checks |
| --- | --- | --- |
| P2 | An import point covers each report within ten minutes. The longest took 43 s, cuts included. A run is itself shorter than ten minutes, so this says nothing of a large backlog. | 67,164 |
| P2 | No answer abroad shows a home-only report | 8,482 |
| P2 | No line carries a home-only or withheld report | 2,257 streams |
| P6 | A conflict of equals is contested, and a contested fact is in the queue | 7,200; 48,961 |
| P7 | The stamp of a device with a wrong clock holds the true time | 17,640 |

**The recorded load.** In every difference, one network showed a fact as `overdue` and not `clear`, the other did not show it as overdue, and all other fields were equal.
A copy of the checker excused that only where the overdue side had lost power, and had its own report of the shown value from an era that began before then. That copy passed seed 107100 alone.
In seeds 107101 and 107102 the same difference followed a restart of two stores of three. No majority of clocks survives that either. The manual had said that all stores must be down, and now says most.
In seeds 107103 and 107104, one fact each was left. Each followed a power cut, and the network's own earlier reading was 1 cm from the shown one.

**The reproductions.** Three stop in a set-up that the product has outgrown. Two of them damage an outbox, which now has a spare copy, and one waits for a sole store to be ready before its restore.
Copies that damage both files, or wait for the alarm of the loss, keep the same assertions, and pass.
The fourth failure is of stores with `--memory 340MiB`. They saved 4.5 million reports and were never killed, but then answered 11 reads of the status in 30 s, where 20 are demanded.
In the fifth, an import took 1.17 core-seconds if 1% of it had crossed before the cut, and 0.90 if none had. That ratio must be under 1.3.
Both had six cores to themselves on a busy machine. Neither cause was traced.

**The drills.** A rehearsal on `033bbab3`, with seed 322200, failed because a store on an old disk was not ready in time. It shared three cores with an audit, which is the likely cause, though that was not proved.

**The upgrades.** Three running networks upgraded one at a time, under writes, by the changelog's steps. Each had home-only reports, a ruling, a revoked source and an agent with a waiting report.
From `1d8e3fed`, reports crossed both ways between each pair by a link, by a relay and on a drive, with one network upgraded and then with two. Imported lists, webhooks and the API's certificates were not part of it.

### Were the two timed failures new?

Both were then run beside the earlier `303497d8`, on cores of their own, to see whether the last changes had caused them. Neither comparison suggests so, and the failures above stand.

| | `303497d8` | `90576898` |
| --- | --- | --- |
| Statuses answered in 30 s, after 4.5 million things under `--memory 340MiB`; 20 are needed | **17** | **19** |
| An import's cost if 1% had crossed, over its cost if none had; the limit is 1.3 | 1.03, **1.58**, 0.66, 0.91 | **1.36**, 1.18, 0.78, 1.03 |

The first is a true miss, and was not traced. The second compares two figures of about one core-second, which vary by more than its limit.
The fault drill's seed 4901, which had [missed a deadline on crowded cores](bugs/home-refused-its-own-sharing-rule.md), passed its one run on ten cores of its own.

## What the audit got wrong

- It took `unsure` on an export to cover every row, as the manual then said. Each partition's rows go by that partition, which is sound, so the manual was changed, and exports got a check of their own.
- It looked for `same_as` in exports, which have no such column, and took a CSV cell's leading apostrophe for part of an id.
- Its first backlog was too small to be sure of a summary, and a run could end before all four ways of returning. Since seed 5, each run has had all four, and 87 to 150 answers from summaries.
- From seed 7 it reads only the merges around its four long cuts, to save time. Seeds 3, 5 and 6 asked for them all.

## Not checked

- **Sharing:** the bytes on drives and disks, and on links those that are packed with Huffman or FSE codes; signed evidence bundles; the console; the situation report's marks; a partner on an older release; joiners, leavers and rival edits.
- **Other features:** `fresh_for` and alerts on `overdue`; chains of links; a merge's `cleared` and `value` changes; taking and putting off; areas, sums and names; zones in self-repair; health; phones; the recovery key.
- **Faults:** stores' wrong clocks, full or old disks, unsynced writes, revocations and new treaties. Other checkers have those, though not with this record's clients.

## The tests and the code that were read

Every change to an existing test or to the test kit, from `f2f813be` to `d80c917d`, was read. No stopwatch, time limit or seed was loosened.
Three tests of moves demand less in one case. A move onto an empty disk from a stale folder once had to finish unattended. It must now refuse reads, page, and be whole once the loss is accepted.
The stores cannot tell that case from one that hid saved reports, and each test still makes its old demands of two other ways to move.

The changes from `f1178a48` to `90576898` were read too, and none loosens an assertion, a limit or a seed. One is less independent than it was.
Where a merge ends before another partner's reports have come, the test of the past now takes the number that had come from the product's own `/v1/arrivals`.

`internal/federation/divide` and `internal/service/past/suppose.go` were read as of `82b957f1`, and no fault was found in either.
