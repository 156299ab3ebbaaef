# An upgraded sensor could not take back its reading

**What.** A sensor that had reported through 0.1.0 withdrew its `open`, and the bridge stayed settled open.

**Found by** a model acting as a tester, on running programs.

**Cause.** The old claims were the bare source's, and the new ones a topic's.

**Fix.** In a folder of format 1 that has listened to a broker, a topic's first saved report on a fact withdraws the bare source's claim, unless it is a value that may have been retained long ago.

**Test.** `TestATopicsFirstReportWithdrawsWhatFormat1SaidOfItsFact`.

**Cost.** Nothing records which topic made an old claim, so any topic ends it, as under 0.1.0. Each new fact of such a folder gets one needless withdrawal. A folder that 46fe55e had already upgraded cannot be told from a new one, and is not helped.

**What is left.** The withdrawal is sent once the report has its receipt, so the fact is contested for that one round trip. A model traced a case that failed 9 runs of 50 to this: it reads as soon as the report is counted. With a wait of one second before the read, it passed 50 of 50.
Sending both in one batch would close the gap, but a report that was refused or kept at home would then still lift the closure. That was not built.
