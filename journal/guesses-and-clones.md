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

**What remains.** A warning is saved unchecked if the look fails and the write does not. A replica that restarts between two looks forgets the first. Each needs a fault at the moment at which two clones meet on one fact, and the next report of the machine with the lower number parts them.
Only the saved reports of related boots are looked at, so two that are on their way at the same moment from different boots are not seen either.
A clone that reboots after the other's last report is [a true limit](true-limits.md#clones). The rest are [known issues](true-limits.md#the-new-proofs). To see the other reboots, a report also says how long its boot has run, in 1 to 4 bytes.
