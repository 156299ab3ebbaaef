# A closure waited behind ten heavy reports

**What.** The agent uploaded 10 MB first.

**Found by** a model acting as a tester, on running programs.

**Cause.** It looked only 8 MB ahead.

**Fix.** `Flush` goes through the outbox in two lanes: see [the design](../agent-judges-nothing.md#sending).

**Test.** `TestAClosureGoesBeforeAnyNumberOfHeavyReports`.

**Cost.** Reports that are put off arrive after later ones. Speed not measured.
