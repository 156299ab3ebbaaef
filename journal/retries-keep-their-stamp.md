# A retry keeps its stamp

**Problem.** Each try of a report was stamped afresh. The rule folds copies only after it has dropped superseded claims, and a store prunes those on arrival. So a retry whose
first copy was gone looked like a new report with an old number. After a power cut it could stand again at full weight, and with no time token it queued the fact.
The drill's model had said so on two seeds, and was blamed.

| Option | Result |
| --- | --- |
| Fold copies before dropping superseded claims | On paper. Pruning then fails at its root: any claim that supersedes another may itself be a copy. |
| Keep every superseded claim, or its id | On paper. A sensor's fact would grow without bound, and each report would cost its whole history. |
| Let the picture ask the logs when a survivor came late | Not built. It is the only one that would mend every stored copy, but summaries are made from runs with no logs at hand, and a busy fact would read its history at each judgement. |
| Drop any late report that reads no later | On paper. A renumbered device's closure would vanish with no alarm. |
| **Give a retry the stamp that is held** | Chosen. An identical copy changes nothing under any rule. |

Only a stamp that may precede its era needs the look: one with no earliest, or with a token from before the era. Any other contains its first copy's. The look is behind a barrier.
The picture says whether the session has as high a number on the fact, and only then are the logs read.

**A wrong guess.** The first version read each such thing's whole history, as it did for every repeat and ruling. In the fault drill at 0.02 of the field storm that took 59% of a store's processor time, and saving the
storm took 506 s. Now the logs are searched from their ends, and a citation's thing is read only after a hit. The same seed then took 261 s. Both ran on a machine with a load average near 100, and the faults differ from run to run.
With no faults, at 0.01, one run each gave 63,800 reports a second, and 43,500 before any of this. That shows only that the cost is below the noise of that machine. The full storm was not measured.

**Copies that are already stored** get two changes of the rule. A higher number of a lower era outdoes a replaced report, so the copy never gains weight. And a late all-clear that says only what its session
last said is no input. Any other stored copy of a superseded report is still flagged `arrived-later`, until its device's next report on the fact: nothing in the picture tells it from a renumbered device's closure.

**Cost.** A write with no time token, or the first after a power cut, waits for a barrier and for its partition's picture. A renumbered device with no token and no clock, which says the same under the same number, is now taken to retry.
During an open loss plain reports go on, so a retry of a lost one gets a new stamp.
