# An upgraded sensor could not take back its reading

**What.** A sensor that had reported through 0.1.0 withdrew its `open`, and the bridge stayed settled open.

**Found by** a model acting as a tester, on running programs.

**Cause.** The old claims were the bare source's, and the new ones a topic's.

**Fix.** In a folder of format 1 that has listened to a broker, a topic's first saved report on a fact withdraws the bare source's claim, unless it is a value that may have been retained long ago.

**Test.** `TestATopicsFirstReportWithdrawsWhatFormat1SaidOfItsFact`.

**Cost.** Nothing records which topic made an old claim, so any topic ends it, as under 0.1.0. Each new fact of such a folder gets one needless withdrawal. A folder that 46fe55e had already upgraded cannot be told from a new one, and is not helped.

**A second fix.** The withdrawal was sent once the report had its receipt, so the fact was contested for that round trip. A model traced a case that failed 9 runs of 50 to this.
The withdrawal now goes first if the report is a plain, shared all-clear or withdrawal, since it can then leave the fact no less cautious than the report will. `TestWhatFormat1SaidGoesJustBeforeAnAllClearAndAfterAnythingElse` tests that.
Any other report must still be saved first: if it were refused or kept at home, the withdrawal would have lifted a closure for nothing. So its fact can be contested for a moment, on the more cautious value.
