# A message or bulletin that may be old

## MQTT

The choice below lost all-clears and still let some replays through, and [has been replaced](agent-judges-nothing.md).

Three messages cannot be told from a replay: a retained one that returns after an unretained one, a topic's first retained one, and one with a queued one's packet id
and content after the broker has crashed. The agent treated closures and all-clears alike, so each choice lost one way. Keeping the first aside lost a closure.
It was taken if it came again ten minutes later, and that let a bridge which reconnected twice reopen a road. A report with no earliest time had been thought
unable to earn an all-clear, but it still replaces its own session's lower numbers.

| Option | Why not, or why |
| --- | --- |
| Send it as a repeat, or as a second witness, and let the rule decide | Every replayed all-clear would be saved, and a second witness's hazard would outlast the sensor's next message. Kept only for an agent that has never had a treaty. |
| A flag by which the store saves it only if it warns | A new kind of result for every client, and the agent could not say what it had accepted. |
| **The agent keeps the treaty, and takes only warnings** | Chosen. A source may now read the treaty. |

For packet ids, taking each suspect closure at once would count a whole replayed queue twice. A real replay ends on the topic's last word, so the agent holds a suspect
warning on disk until the backlog ends, and takes it only if nothing followed it. These options were reasoned through, and only the chosen ones were built.

## Bulletins

Editions ordered only names that end in a time. `nws:2027-0102-9`, typed in after `-17`, replaced that closure.

| Option | Why not, or why |
| --- | --- |
| Take any final number for an edition | A body that starts again from 1 each year would have its closures replaced by last year's all-clear. |
| Drop the late telling's earliest bound when it is saved | Every bulletin would need a read of its fact, and a partner's closure in a cut would be missed. |
| Spare the warning, and let both stand | Step 5 sets the warning aside as soon as the other is ten minutes later. |
| **Where number and stamps contradict each other, the all-clear answers nothing and queues the fact** | Chosen. The storm's bulletins are numbered in true order, so it never fires there. |

At first only the last number counted, so yesterday's `nws:2027-0102-9` was of another series than today's `nws:2027-0103-1`, and still replaced it. A date before the number is now part of it.
Only one that starts with its year is: with the day first, the first of a month would be below the last of the one before, and every such all-clear would be queued.
