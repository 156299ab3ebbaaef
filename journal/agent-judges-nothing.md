# The agent judges nothing

A model acting as a tester showed some forty faults of the field agent. Most had one cause: the agent had a second verdict rule. It decided by its own memory
and the treaty which message was old, dropped the loser, and withdrew a report for any that came after it. The options below were reasoned through, and
only the chosen ones were built. No speed was measured.

## A message that may be old

| Option | Why not, or why |
| --- | --- |
| Take warnings and drop the rest, as before | A real all-clear was lost, an old hazard replaced a newer word, and each missed case was a false all-clear. |
| Send it in the device's boot, with no earliest time | A higher number replaces a lower whatever their stamps. With this put back, `TestSeededFaults` fails. |
| Send it as a second witness | The sensor's next message would never replace it. |
| Send it as a repeat | A hazard would not show, and would stay in the queue until a ruling. |
| Give it a lower number than the last word | There is no free one. |
| **Send it with no earliest time, in a boot of its own** | Chosen. Two boots are not ordered, so the rule contests them, and one witness's weight is only divided. |

The first draft deleted the agent's copy of the treaty. That was wrong in one corner: after a withdrawal nothing contests a replayed all-clear, and it would be
settled. A second corner showed in an older script: a bridge that replays the very all-clear which it had passed on before contested the fact at each
reconnection, and must count once. The treaty is kept for those two, in which an all-clear is kept aside, and for a third that a later test showed:
a withdrawal must end its witness's all-clears in every boot, since it cannot contest them.

A run that is really sent again ends on its topic's last word, so a message with a known packet id or key is still held until the run ends. Otherwise every
restart of the agent would contest its sensors.

## Ending a word of another boot

A withdrawal used to be made when the later report was accepted, and only for one that still waited. Made when the later report is *saved*, it can read the
receipt: a refused report withdraws nothing, nor does one that the store kept at home, and none is needed where the stamps already give the order. The same
mechanism ends a doubt, and what format 1 said.

Restating the later value in the old boot would need no withdrawal. It would also double the report, and leave a claim to be chased at every change.

## Sending

`Flush` has a prompt lane, which passes over what is heavy or has failed, and a late lane, which sends one batch of those after each sweep of the first. Each
keeps its place, so entries that must wait are not read again for every batch. A sweep ends where the outbox ended when that came in sight, or a stream would
starve the late lane.

The lock between senders guarded two things: a clock that is set between reading an entry and sending it, and a new enrolment. Both are now read in the same
transaction as the entries, so the lock only saves the link, and a suspended holder can be ignored.

## What is left

- Damage takes a report's only copy. A second file on the same flash would double its wear, and often share its fate.
- The clone of a running machine has the same boot id, files and hardware. Nothing local tells it from its original, and a store cannot tell it from a machine that was resumed, whose
  later word must count. A boot for each report would stop one clone outnumbering the other, but not a provably later all-clear, and a store keeps every boot's name.
- A bridge's replay of a topic's last message is the same bytes as a sensor that still sees its hazard, so it is taken once in 10 minutes. It adds no weight.
- A sensor that retains only its all-clears cannot be told from such a bridge, so its second is kept aside and its closure stands.
- A disk is finite, so the status lists only the last 10,000 refusals. All are counted and logged. To keep them all would let a broken sensor fill the disk, and so stop the outbox.
- Format 2 kept no sign that a folder had been of format 1. Its first boot's bare claims are a sensor's if it had, and a person's if not. A topic's withdrawal now ends such an
  all-clear, which errs on the safe side. To end a closure could be one witness opening what another had closed, so that waits for a later report or a ruling.
