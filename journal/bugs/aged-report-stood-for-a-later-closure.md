# An aged report stood for a later closure

**What.** With the stores down, a crew said closed, closed two hours ago, and open one hour ago. Afterwards the agent withdrew both closures. It was a fault of this release.

**Found by** a model that tested the clients and connectors on the real programs.

**Cause.** The agent keeps one word for each boot. It took the aged report for the last seen, since a token of the earlier era gave the first no earliest time.

**Fix.** A warning stays the word of its boot unless the aged report is provably later.

**Test.** `TestAnAgedReportDoesNotStandForAClosureThatMayBeLater`.

**Cost.** None.
