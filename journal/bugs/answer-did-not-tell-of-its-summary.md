# An answer did not tell of its summary

**What.** A fact could be judged from a partner's summary while its `imports` said that no summary stood. It then lacked records that its import point covered, with nothing there to explain why.
Its inputs did have `from_summary`, and no record was lost. But the picture points could be given where they should have been null, and a ruling on such an answer did not fetch the records first.

**Found by** seed 95330 of the simulation, at `0be351e7`: an import point was after 15.87 s, but something saved at 5.02 s was missing.

**How it was traced.** The seed passed in both of two replays, which differed from each other, and its record had not been kept.
So the same story was told with twelve more readers of facts in that network, each pausing for 30 ms on average.

| Code | Runs | Failed |
| --- | --- | --- |
| `0be351e7` | 88 | 13 |
| The same, with the tally below | 64 | 0 |

All 20 answers that broke the check had inputs from a summary, and no `summary` label. Nine came from runs with a trace, and each of those was already so when its replica replied.
In one, the read began at 17.46 s, a summary stood at 18.28 s, the fact was judged by 18.820 s, and the summary was retired at 18.823 s, as the read ended.

**Wrong guesses.** The story has relays and old disks, and the last two changes to the code were to frontiers' summaries and to mirrors. None of them had a part in it.

**Cause.** A replica looked at its summaries before a read and after it, and gave the label if either look found one. A summary that came and went between the two was in neither.

| Option | Cost |
| --- | --- |
| Refuse a read during which a summary began or ended | Lists read every partition, so they would fail again and again in a merge. Not built. |
| Take the label from the verdicts that are shown | Each kind of query would need its own code, and none would know whether the points should be null. Not built. |
| Count the looks that leave a summary standing, and those that give no point | Two integers for each partition and origin. Chosen. |

**Fix.** Rows enter the picture only in a look. So a read compares that tally at its two ends, and takes its label and its points from whatever has risen.

**A second cause, found by reading.** A linked thing is read from several partitions. Its answer kept the label of one, and lowered its import point only to the others' picture points.
So while a summary stood for another of its ids, its fact had no label, and `/v1/history` lacked a closure that its `as_of` covered. That needed no race. The simulation links no ids, so it could not find this.
Reads whose inputs or records are shown together, evidence among them, now join their import points and labels.

**Tests.** `TestAReadTellsOfASummaryThatCameAndWentDuringIt` and `TestAReadTellsOfTheSummaryOfALinkedID` fail without the fixes. The simulation now checks the label itself, so such a failure names its cause.
