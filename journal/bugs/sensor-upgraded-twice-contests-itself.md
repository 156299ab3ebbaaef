# A sensor contested itself after two upgrades

**What.** A sensor said "closed" through 0.1.0, and "open" after its agent had run `46fe55e` and then this release. The fact stayed contested.

**Found by** a model that reviewed the upgrade from format 1.

**Cause.** Format 2 was thought to keep no sign of having been format 1, whose reports name no witness.

**Fix.** It copied format 1's deliveries as they were, and those are longer than its own. A folder that has one is treated as one of format 1.

**Test.** `TestATopicsFirstReportWithdrawsWhatFormat1SaidBeforeFormat2`, and a run of the three real programs with a broker.

**Cost.** None. The sign is gone once every such packet id has been used again, which takes at least 65,535 messages, and format 1 left none for a message with a key or QoS 0.
