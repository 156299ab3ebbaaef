# A resumed lab looked ready before it was

**What.** A script stopped `entente up`, ran it again, waited for `cluster.json` and was refused by every store.

**How it was found.** `TestContractUpAndFault` in `test/audit`, on its first run.

**Cause.** `up` removed the last run's file when it started, but the script looked before the new process had got that far.

**Fix.** `up` also removes the file when it stops. One that is killed still leaves it, until the next start.
