# A leaver's last reports never crossed a link that kept dropping

**What.** With 6 MB to hand over, at 2 Mbit/s, and a gateway killed every 12 seconds, no report had crossed after eight connections.

**Found by** a model, testing the fix of [the last reports](leavers-last-reports.md) on the real programs.

**Cause.** Loading an archive gathers 8 MiB of blocks before it stores them, and dropped them if the stream broke.

**Fix.** What has come whole is stored before the error is returned, so the next try asks for less.

**Test.** `TestALeaversLastReportsCrossALinkThatKeepsDropping`.

**Cost.** None. The reports still come by partition and not the urgent first, and `entente link` shows no backlog for them.
