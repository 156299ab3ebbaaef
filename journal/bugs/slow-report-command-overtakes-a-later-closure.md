# A slow `entente report` overtook a later closure

**What.** A model acting as tester found it. An "open" waited 8 s for a paused store, and was then provably later than a "closed" that was typed after it.

**Cause.** The command sent its token as if it had held it before the report.

**Fix.** A wait of over a second is added to the age.

**Test.** `cmd/entente` `TestAReportThatWaitedForItsTokenIsOlderThanIt`.

**Cost.** None.
