# Idle devices stopped all writes

**What.** From about 7,000 idle connections on, a store answered every write with 429.

**Found by** a model acting as a tester, on stores with `--memory 256MiB`.

**Cause.** Connections were bounded by open files, and their buffers counted against the memory budget.

**Fix.** They get a sixth of the budget. Past that the store hangs up on the idlest.

**Test.** `TestConnectionsFitInTheBudget`.

**Cost.** A store of 256 MiB keeps 1,365 connections, and one of 2 GiB 10,900. Other devices pay a handshake for each upload.
