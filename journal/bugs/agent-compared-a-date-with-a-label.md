# The agent compared a date with the network's label

**What.** With the device 40 minutes ahead of the network, a crew reported a closure, and then that the bridge had been open 20 minutes before. The agent withdrew the closure, and the bridge was settled open. It was a fault of this release.

**Found by** a model that tested the clients and connectors on the real programs.

**Cause.** To tell whether a dated report came after an undated one, the agent compared the date with the label of the other's stamp. Those are two wall clocks.

**Fix.** The agent also notes when each report was made by the device's date. A dated report follows another only if both clocks say so. An all-clear is from before a withdrawal if either does.

**Test.** `TestNoWrongClockLetsADatedReportEndALaterOne`.

**Cost.** Where the clocks differ, a fact stays contested until a report is provably later, and an all-clear that is dated just after a withdrawal may be ended, with a warning.
