# A home-only report withdrew a closure abroad

**What.** Closed, a reboot, and a home-only `collapsed`: the partner showed settled open.

**Found by** a model acting as a tester, on running programs.

**Cause.** The withdrawal crossed, and the report that it made way for did not.

**Fix.** The agent withdraws a word of another boot only once a report is saved that is known to be later, wherever the earlier can be seen.

**Test.** `TestOnlyASavedAndLaterReportWithdrawsOneOfAnotherBoot`.

**Cost.** One more table in the folder (format 3), and a write to it for each saved report. Speed not measured.
