# A crew's notes ended its closure while a partner had not upgraded

**What.** A crew closed a bridge under an old token, then noted that it was closed 40 minutes ago and open 20 minutes ago. It was settled open.

**Found by** a model, as it left warnings unmarked for `46fe55e`.

**Cause.** The unmarked note superseded the real closure, and the all-clear was provably later than the note.

**Fix.** A warning that must go unmarked ends at its arrival.

**Test.** `compat` `TestAWarningIsMarkedOnlyOnceEveryPartnerCanReadIt`.

**Cost.** Until every partner has upgraded, a warning's age does not show that another's report is the later, so more facts are contested.
