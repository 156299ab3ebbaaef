# Starts that failed declared a loss

**Found by** a model acting as tester, on real processes.

**How it showed.** Two stores could not listen, and were started 1,100 times. Then a loss was declared on whole disks.

**Cause.** Each start saved a life before it listened, and only the last 1,024 are kept. The one that the peers remembered dropped out.

**Fix.** A life is saved only once the store listens.

**Test.** `store` `TestStartsThatFailAreNoLoss`.

**Cost.** None.
