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

That left a replica which loses power or its disk, and a new one that never knew.

## A memory as safe as the logs

`TestNoFaultLetsBothAReportAndItsClonesThrough` checks reports on the barest majorities, before and during up to three faults, and then checks their clones'. The faults are a power cut from which one store does not return, a new disk, an old disk, and the replacement of a live or a dead store.
Each of the 14 seeds that ran to its end failed on the code above, with 3 to 35 of its 42 clones let through.

| Option | Why not, or why |
| --- | --- |
| Make the check void when a life, a lease or the map changes | One replica may hold the report for hours, and then spreads it. No later refusal can take it back. |
| Find the two afterwards, and have a store restate the closure | `follows` must be stored, and the all-clear shows until then, at partners too. |
| Let the rule queue them | It needs each report's whole ancestry, which pruning takes away, as above. |
| Save each look as a private record | It is the least code. But an agent's every report would be stored twice, for ever, and each look would read the logs. |
| **Sync the look, count it as a receipt, and copy it with the logs** | Chosen. A batch of an agent waits for one more sync, which concurrent looks share. |

| Part | Seeds of 15 that fail without it |
| --- | --- |
| The sync | 5 |
| A replica that is unready or unconfirmed takes its peers' pending runs in each round of repair | 12 |
| A look's answer is a receipt, which counts only under the caller's map and while its disk lives | Not measured. It was found by reading: two answers were taken for a majority even when the map had changed. |

Four more holes were found by reading, and the first three have tests.

- A replica kept only a stream's highest number. Once memories are merged, a report that the majority refused would hide the one that it passed.
- A run could be saved and forgotten between a look at the picture and the look at the memory.
- Beyond 65,536 streams, unsaved runs were forgotten, which a storm's uploads can reach. A source with many on their way now waits. A run is given up only when that many are unsaved and it is a week old.
- A replica forgot a partition's runs when the new map came, before the next had copied them.

**A hole that needed no fault.** "Numbers suffice across boots" was wrong. Two all-clears of different boots pass each other. The original says open as 7, and its rebooted clone later says open as 5. The original's closure, which had waited, follows 7 and so seems to know of 5, which is provably later and ends it.
`TestAClosureThatWaitedMeetsItsClonesLaterAllClear` showed the bridge settled open. A warning is now refused beside any report of another boot that is provably later, whatever its number.
One device pays if its own warning of an earlier boot is sent after a later report, as one over 2 KiB may be: it takes a new witness, and the fact is queued.

**What remains** is `clone-beside-an-old-disk`. The closure is saved, or pending, but one holder is away and the other is rolled back. The stores in reach hold the bytes of a restart beside a dead store, in which P5 has an agent's report saved.
It is no true limit, as a second model showed: the stores know that they are unconfirmed, and the request says that it follows 0, where an honest reopening follows 1. These mends were reasoned, and none was built.

| Option | What stands in it |
| --- | --- |
| Hold back all but warnings while a partition is unconfirmed | Ten lines. But it stops every agent's readings after any power cut from which one store does not return, against P5. |
| Answer such a report as a clone's, so that the agent takes a new witness | Every sensor would then contest its own last reading. |
| Store `follows` in such a report, and let the rule end only that | The next report supersedes both it and the closure, and a store may prune in any order. Release 0.4.0 would find it unreadable. |
| Keep `follows` in the pending runs, and queue the fact when the closure returns | Every stream must be remembered for as long as the store is away, which is millions in memory. |
| The same, in private notes | Each report is stored twice meanwhile. The returning store and the unaware one are a confirmed majority at once, so reads and exports must both wait for the notes to be gone through. A closure that is handed over after a loss was accepted is still missed. |
| The agent takes a new witness once in each such spell, and withdraws each of its old words under the very next number | The likeliest to work, since the present rule then ends exactly what the agent knew, at partners too and whenever the closure returns. A request must show that its witness is newer than the restart, and the agent must keep its words across witnesses. |
