# A carried file passed a full account

**Found by.** A model acting as tester, on real processes.

**How it showed.** Ostia's account was at its limit, and Tessaly's drive brought 100 new reports of Ostia's.

**Cause.** Only blocks from a link were checked against the account.

**Fix.** A carried block is checked too. A third network's wait in silence, so that the maker's import point still moves. A restore is not limited.

**Test.** `TestAFileBringsNothingPastAnAccountsLimit`.

**Cost.** None.
