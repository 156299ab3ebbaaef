# A late all-clear with a date outlived a later withdrawal

**What.** A sensor said `closed` and withdrew. Its `open` of four hours before came last, and was settled.

**Found by** a model acting as a tester, on running programs.

**Cause.** Dated reports have a boot of their own, and a withdrawal ended only what had been saved before it.

**Fix.** The agent withdraws an all-clear whose date or age is before a withdrawal that it remembers, and warns of it.

**Test.** `TestReportsThatAreToldOutOfOrder`.

**Cost.** The all-clear shows between its saving and that withdrawal. After a withdrawal, a sensor whose clock is slower than its stated accuracy has no all-clear until its clock has passed that moment.
