# A crew's notes ended its closure while a partner had not upgraded

**What.** A crew closed a bridge under an old token, then noted that it was closed 40 minutes ago and open 20 minutes ago. It was settled open.

**Found by** a model, as it left warnings unmarked for `46fe55e`.

**Cause.** The unmarked note superseded the real closure, and the all-clear was provably later than the note.

**Fix.** A warning that must go unmarked ends no earlier than the lower numbers of its boot, unless one with another value starts later. The first fix ended it at its arrival in every case. A model acting as a tester showed that an older note of 35 cm then replaced its crew's newer 120 cm.

**Test.** `compat` `TestAWarningIsMarkedOnlyOnceEveryPartnerCanReadIt`.

**Cost.** Until every partner has upgraded, such a warning's age may not show that another's report is the later. A lower number that comes after the note is not allowed for, nor is a home-only one, whose time must not show abroad.

A note of a lesser warning was [mended later](unmarked-note-softened-a-hazard.md).
