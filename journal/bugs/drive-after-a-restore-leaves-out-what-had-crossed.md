# A drive after a restore left out what had crossed, and did not say so

**Found by** a model that tested release 0.3.0 as real processes.

**How it showed.** A closure was carried to the partner, and home restored an older backup. The partner's next drive loaded with no complaint, and the road stayed open.

**Cause.** The partner leaves out what home was last known to hold. The import counted as lacking only the partner's own records.

**Fix.** It also counts home's records that the partner's inventory lists, and so fails and asks for `--all`. Those that it left out for a stolen seal are no shortfall. The import point still goes by the partner's own records.

**Tests.** `TestADriveSaysThatItLeavesOutWhatHomeHasLost`.

**Cost.** One more tally for each drive.
