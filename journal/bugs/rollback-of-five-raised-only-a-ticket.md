# A rollback with a store away raised only a ticket

**Found by** a model, reading the code.

**How it showed.** Four stores of five were rolled back while the fifth was away. Each that a partner showed to be old refilled from the others, and no loss was declared.

**Cause.** Each was excused as the one old disk.

**Fix.** Once a majority of a partition's replicas has been shown to be old within ten minutes, the loss is declared whoever is away. Reports that too few stores had sent still raise only the ticket.

**Test.** `store` `TestARollbackOfFiveIsDeclaredWithOneAway`; `TestOneReportShowsARollbackOfFiveWithOneAway` shows what is left.

**Cost.** None.
