# Guesses and clones

## A ruling as a guess

**The problem.** A source that may rule, but not read, was told whether a home-only report had its ruling's value. The known issue named the receipt's lane.
`TestNoAnswerToASourceThatMayRuleDependsOnAHomeOnlyValue` makes the same random requests on four facts that differ only in the secret, and compares every answer. Reading the code and running it showed that there were five ways to guess, and not one:

| The answer | Told |
| --- | --- |
| `shares`, or the warning that it is kept at home | Whether a secret has this value |
| 409, "a report that may be more cautious" | Whether the secret is graver than this value |
| 422, "is in no report either" | Whether the secret is this free text |
| `status` and `rule` | Whether the secret reopens the ruling |
| The refusal of a slip that "would hide a hazard" | Whether the secret is a hazard. The model had missed this one, and the test found it |

| Option | Why not, or why |
| --- | --- |
| Keep the lanes, and say less in the receipt | The source can ask again by a withdrawal or a repeat of its own ruling, whose lanes follow that one's. |
| Always send such a ruling abroad, since its author cannot have read the secret | A program with a reader's token too would then leak by default what it keeps at home today. |
| **Keep it at home whatever the secret is, and say so** | Chosen. `home_only: false` or `shareable: true` sends it. |

**The cost.** On a fact with a home-only report, such a source's ruling of a value that no shareable report has no longer crosses by default. The fact is then queued at home as `withheld`, and the receipt says what to do. Officers are not affected.

## A running clone

[Earlier attempts](agent-judges-nothing.md#what-is-left) asked the network before each report, or would have changed the rule. The chosen way is the conditional write that they thought too dear. It needs no consensus, since a false alarm only costs a name.

| Option | Why not, or why |
| --- | --- |
| A random boot for each onset of a hazard | A clone that restates a hazard which both knew of, and then ends it, still ends the other's. Each reopening takes two records. |
| A register of each boot's numbers | It would show a clone at its first report, but takes a private record for each batch, and a second partition's majority. |
| A look at one replica before the write | Two reports that are on their way at once both pass. |
| A second look after the write | The picture has by then dropped the superseded closure, so it must read the thing's whole history for each reading of a sensor. |
| **One look at a majority, each of which remembers what it let through** | Chosen. |

Each report of the agent says which number it `follows` on its fact. That takes 2 or 3 bytes, by the format, against the 510 of the earlier attempt, and one more round within the network for each batch. A partition with no majority holds up only its own reports, as before.
What the folder has forgotten is covered by one number, below which everything is its own. A report that is saved already is never refused, or an image's waiting reports would count twice.

`TestNoCloneOfARunningMachineEndsTheOthersClosure` lets two such machines report and send at random. With `follows` left out, three of its twelve seeds lost a closure.

## Reboots, and reports on their way

A second model [showed](true-limits.md#the-new-proofs) that this left a clone that reboots, and three races. New stories failed on that code: 22 of 24 in `TestAClosureMeetsAReportThatIsStillOnItsWay`, 19 of 20 races between two boots, one of eight seeds with reboots, and all three of `TestACloneThatHasRebooted`.
The last of those was a fourth hole: any refusal raised the one number below which everything is the folder's own. It is now kept by fact. Reports in doubt had boots that were related to none, and so were never checked.

The reboots had one cause. To spare a restored disk, a report said how long its boot had run, and whatever was older was passed over.

| Option | Why not, or why |
| --- | --- |
| Ask every partition whether the other boot has reported since | A scan, and still blind to an original that speaks only afterwards. |
| A register of each device's boots | A private record for each batch. |
| **Spare no report that meets, or is, a warning or restriction which its sender does not know of** | Chosen. The boot's age goes, and so does what had been called a true limit. A restored disk pays: it is taken for a clone, and its reopening is queued. |

Numbers suffice across boots. A warning passes only if it follows every number of its device on the fact, so its own is above any that the other machine can say it follows.

For the races, the first wish was to decide from the records alone.

| Option | Why not, or why |
| --- | --- |
| Store `follows`, and let the rule prune only a report's ancestors | Ancestry must survive pruning in any order. If 8 follows 7 and 7 follows 3, then 3 cannot be told from a clone's 5 once 7 is gone. That takes a name for each branch, which is just what clones lack. Release 0.4.0 would also find each such report unreadable. |
| Look again after the write, and have the store restate a closure that was ended | A second round for each batch, and the all-clear shows meanwhile. |
| Have a restarted replica sit out the longest write | A write has no longest time: one disk may hold it for hours. |
| Sync what a replica lets through | A sync in series for each batch of each agent. It would cover a loss of power, but not of a disk. |
| **Append it to a file with no sync, and forget it only once it is seen saved** | Chosen. One `write` for each look. Nothing is forgotten by time, and nothing is looked up until a store remembers 16,384 streams. |

A warning whose look fails is still saved, but first gets a private note, and its sender is told to ask again. If it then meets a clone's report, the note keeps it from being taken for a retry, and it is said again under a new witness. Until then the all-clear may show.

**What remains** is `clones-that-report-at-once`: a replica forgets if it loses power or its disk, and a new replica never knew. The clones must meet on one fact, with one report still on its way across that fault.
