# A device contested itself after a reboot

**What.** Closed, a reboot, and open, both online, gave contested closed.

**Found by** a model acting as a tester, on running programs.

**Cause.** The token's age was read from a clock that had stood still, and only a waiting report was ever withdrawn.

**Fix.** A token of an earlier boot is stale, and saved words are remembered too.

**Test.** `TestATokenFromBeforeARebootIsStale`, `TestOnlyASavedAndLaterReportWithdrawsOneOfAnotherBoot`.

**Cost.** One more table in the folder (format 3), and a write to it for each saved report. Speed not measured.
