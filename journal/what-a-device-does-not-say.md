# What a device does not say

A model weighed the faults of devices that are still open. For each it looked for a harmless history that gives the stores, or the agent, the same bytes at the same times. Any system then answers both alike.
That excuses a fault only if queueing or refusing both breaks another promise, so the last column says whether that was really tried. Nobody else has yet tried to refute these.

| Fault | The harmless history with the same bytes | What queueing or refusing both would break | Tried |
| --- | --- | --- | --- |
| After a restart under one boot and token, "closed" as number 1 overtakes "open" as 900. | A closure, and its reopening before a new token has come. Numbers may skip, and are shared by all of a device's facts, so the gap says nothing. | A witness's next report answers its own hazard, and a sender with no tokens could never reopen a road. | [Yes](devices.md#what-no-rule-can-tell) |
| After a restart, "closed" comes under a number and token that a ruling has weighed. | A retry of the weighed report. | Each report counts once, however often it is retried. `TestSendingASavedReportAgainChangesNothing` sends these very bytes, and requires that nothing changes. | No. That test is the counter-example. |
| A clone of a running device says "open" under a higher number than its original's "closed". | One device says both. If the two use one number, the twins are already contested. | As in the first row. | [Yes, in the agent](agent-judges-nothing.md#what-is-left). Having each report name its predecessor would part them only after both had spoken, and was not built. |
| A report with no reading is held, and then sent under a newer token. | A prompt report under that token. | Every plain sender's all-clear would have no lower bound, so none could ever answer a hazard, or be clear by its age. | No |
| A sensor's clock falls back by less than a week, and it then sends a stored "open" with a later date. | A backlog of dated reports, in order. | A dated sensor could not end its own closure within a backlog. | [On paper](devices.md#an-age-or-a-date) |
| A sensor's clock is set back, and its new place has an earlier date. | An older place that is sent late. | A place is not a fact, and has no queue. Taking the higher number would move a hazard back to where it once was. | [That was the first design](places.md#a-backdated-reports-place) |
| A broker replays a retained message, or a retained all-clear returns byte for byte. | The sensor says it again, or a bridge replays it. | One must count again, and the other once. Both faults err toward the closure. | [Yes](agent-judges-nothing.md#what-is-left) |
| An earlier release stored a retry with no token under a new stamp. | A restarted device's closure. | The fault is that the fact is queued. To clear it would drop that closure. | Not needed |

## What nobody in reach has

- A duration that is typed as an end, with the network out of reach, is placed with no knowledge of the era's slip. To use the slip last heard would end an all-clear late once the slip had gone. So it errs early.
- A folder that `46fe55e` upgraded, and whose last sign of format 1 is gone, no longer says whose its bare reports were. The warning stands until a ruling.
- A status cannot list more refusals than a disk holds. All are counted and logged.

## What has a fix left to try

| Fault | The fix |
| --- | --- |
| A retry of a report that 0.1.0 saved gets a second id if it is spelt otherwise. | Look for the first copy by boot and number, on facts that have a record of that release. |
| Imports that overlap save one change twice. | Leave the file and row out of an observation's id, which changes a released format. |
| A sole store that freezes in a cut can reverse two reports' order. | Give such a store's stamps no order past its last crossing, until the next bears them out. |

A model then read the code for the first of these, and built none of the three. A store looks for a first copy by its id alone, which covers the spelling, so a look by number needs another call between stores.
The second would also take the file and row out of the history of a fact.

It also weighed having a correction wait for a report of any size. A client does not know which of two values is the closure, so a closure would then wait behind an outline that no link can carry. That was not built.

## An attempt to refute these

A model that had not written them read the table. The first, third to eighth rows stood, on paper only. The second stands only under the same token: under a newer one the same bytes contest a report but not a ruling, so that half is not excused. It has since been [mended](bugs/closure-said-anew-stayed-ruled-open.md). It did not examine the three arguments that nobody in reach has what is needed.
