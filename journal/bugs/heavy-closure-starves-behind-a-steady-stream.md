# A heavy closure starved behind a stream

**What.** It was unsent after 977 readings.

**Found by** a model acting as a tester, on running programs.

**Cause.** Any light entry went first.

**Fix.** `Flush` goes through the outbox in two lanes: see [the design](../agent-judges-nothing.md#sending).

**Test.** `TestAHeavyReportIsNotStarvedByAStream`.

**Cost.** Reports that are put off arrive after later ones. Speed not measured.
