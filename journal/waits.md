# Where a report's wait is kept

**Problem.** A report with no lower bound may be prompt, as from `curl`, or days old. The rule must tell them apart, in summaries too, and a partner on an earlier release should not show the old one as clear.

| Option | Why not |
| --- | --- |
| No report without a lower bound makes a fact clear | Every sender with no token would stop working. |
| A new field | An earlier release takes the record for unreadable, and gives a closure no weight. |
| A citation, as for `until` | It is part of the id, so a retry that has waited longer would count twice. |
| The mark of a backdated report | It stops a number from ending a graver report, so each backlog with a reopening would be queued. |
| The date as the lower bound | A fast clock would then prove an order. |
| **The lowest 65,535 values of `earliest`** | It needs `Stamp.Bounded` wherever a bound is read. No encoding changes, and an earlier release reads a true, very old bound. |

My first version left the raw comparisons of step 1 alone. The model of devices failed at seed 13: a later report with a shorter wait no longer outnumbered an earlier one. They now go through `Stamp.Start`.

A backlog's own date is not believed, even if it is recent. A date may only make a report older than it would be with none, and a sensor that writes local time as UTC is hours fast.
