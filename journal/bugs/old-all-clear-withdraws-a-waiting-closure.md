# An old all-clear withdrew a waiting closure

**What.** Closed, a reboot, and `open --ago 3h` left the fact unknown, in no queue.

**Found by** a model acting as a tester, on running programs.

**Cause.** Any different value withdrew the last boot's waiting report, as soon as it was accepted.

**Fix.** The agent withdraws a word of another boot only once a report is saved that is known to be later, wherever the earlier can be seen.

**Test.** `TestOnlyASavedAndLaterReportWithdrawsOneOfAnotherBoot`.

**Cost.** One more table in the folder (format 3), and a write to it for each saved report. Speed not measured.
