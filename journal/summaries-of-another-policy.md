# Nothing is clear on a summary of another policy

**The problem.** A summary that was made under another policy cannot be made again, so nobody can say what it left out. Its facts were queued if the rule or the weights differed, and were otherwise as clear as any.

| Option | Outcome |
| --- | --- |
| Queue its facts whenever the basis differs | No, as before. One revocation or one new era at the origin would fill the queue, and call every webhook. |
| A caveat on every fact of the partition | No. A fact that the partner never reported on would not be clear either. |
| A caveat on each fact that rests on a summary, in a read that has met such a one | Chosen. No stored byte depends on it. The feed sends its all-clears again when that changes, as it does for an unconfirmed read. |

**The second hazard.** The comparison with the records asked only whether a fact had some hazard in the summary. It now asks that of each witness's hazard, which ends `summary-leaves-out-a-second-hazard`.

**Cost.** From a revocation or a new era at the origin until the summary has come again, its all-clears are not clear. Nor are those of another member's good summary in the same read.
A partner on 0.4.0 judges by rule 6, so each graded fact of its summary that shows no hazard is queued until the records come. That follows from the rule's new number, and was so between earlier rules.
The log of an unproven summary now names each hazard's source.
