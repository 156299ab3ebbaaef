# `why` said "unreported" with no import point

**Found by** a model acting as tester, on real processes.

**How it showed.** In a cut, with no majority, it said only that nothing had been reported.

**Cause.** The Go client dropped a 404's freshness.

**Fix.** `client.Error` has it, and `why` prints it.

**Test.** `cmd/entente` `TestTakingDataOutFromATerminal`.

**Cost.** None.
