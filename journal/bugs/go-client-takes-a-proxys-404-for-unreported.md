# The Go client took a proxy's 404 for an unreported fact

**What.** `NotFound` was true of a closed bridge.

**Found by** a model acting as a tester, on running programs.

**Cause.** It read only the status.

**Fix.** It and `StartAgain` need a store's own answer.

**Test.** `TestAProxys404IsNoWordOnAFact`.

**Cost.** None.
