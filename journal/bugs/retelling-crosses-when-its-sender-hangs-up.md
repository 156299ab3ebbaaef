# Retellings of a home-only bulletin crossed

**What.** A model acting as tester found it. They crossed when the sender hung up, when a store woke from a pause, and during a loss. One report could be held under two ids.

**Cause.** Tellings were looked up with no barrier, and the error was dropped.

**Fix.** They are checked behind a barrier, a partition at a time. A row that could not be checked is not saved. A try that is paused between its check and its write can still get another lane than a later one.

**Test.** `query` `TestARetellingThatCannotBeCheckedIsNotAdmitted`; `api` `TestAPartnerCannotTellThatThereAreHomeOnlyReports`. `query` `TestTwoTriesAtOnceGetOneLane` shows what is left.

**Cost.** A barrier for each batch with a bulletin, and a bulletin is told to retry while its partition has an open loss. Its speed was not measured apart.
