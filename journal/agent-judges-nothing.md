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

A model built the first three remedies in a scratch copy, ran them on the real programs, and threw them away.

| Known issue | What was built | How it failed |
| --- | --- | --- |
| `returning-all-clear-is-kept-aside` | Send it in doubt | A bridge that only reconnected saved an old "open" again, and contested the closure |
| `retained-message-is-restated` | Never take an unchanged retained message again | A ruling of open stayed settled, in no queue, while the sensor went on saying closed. With the restatement it was contested |
| `running-clone-shares-a-witness` | Before sending, ask the network for each fact's last report in this boot. If the folder did not make it, become a copy | The clone's all-clear was contested, as it should be. But a report took 596 bytes on the link in place of 86, and one partition with no majority, or a loss, held up the whole outbox. The folder also took the reports that it had forgotten, and its own withdrawals, for a clone's, and then left all-clears standing |

No agent can mend the first two. A bridge's replay and a sensor's new message are the same bytes with the same flags, under a new packet id, so whatever is done with one is done with the other. One must count once,
and the other again. Of the two errors, the agent makes the one that keeps a closure. A time in each message removes the doubt.

A clone has the same boot id, files and hardware as its original, and both may ask before either writes. Only a write that the store refuses unless it names its witness's last report would end it. That needs a consensus for each report, and was not built.

That is too strong: a clone does not know of the closure that it ends, so a report could show what its sender knew. A model weighed three ways to do so for version 7 of the rule, and built none. It was mended later, [in a fourth way](guesses-and-clones.md).

| Way | What stands in it |
| --- | --- |
| A new field names the hazard that a milder report ends | Release 0.4.0 calls a report with an unknown field unreadable, so every reopening would be queued there. And step 1 drops claims with no policy at hand, so it cannot know which are hazards. It would need chains of names that survive pruning. |
| A hazard takes a number far above the last | A clone that has had its own hazard jumps too, and is then above or below by chance. |
| Each onset of a hazard begins a random boot, which only a withdrawal in that boot ends; step 3.3 would spare it | This needs no field, and the agent already withdraws across boots. It is the likeliest to work. But every boot is a name that partners charge to the network's account, stays an input for ever, and needs a batch of its own. A flapping sensor could fill that account, so boots must first be able to lapse. |

- `old-refusals-leave-the-status`: a disk is finite, and a sensor's refusals are not. To keep them all would fill it, and so stop the outbox. A flood [pushes out only its own](bugs/flood-of-refusals-hid-a-closure.md), and all are counted and logged.
- `pooled-claims-after-format-2`: once [the last sign of format 1](bugs/sensor-upgraded-twice-contests-itself.md) is gone, the first boot's bare claims are a sensor's if the folder had been of that format, and a person's if not. A topic's withdrawal ends such an
  all-clear, which errs on the safe side. To end a closure could be one witness opening what another had closed, so that waits for a later report or a ruling.
