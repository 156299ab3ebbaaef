# A withdrawal missed a report with a time

**What.** A dated `open` stayed settled after its sensor's withdrawal came from the broker's backlog. So did an undated one after `--withdraw --time`.

**Found by** a model acting as a tester, on running programs, before the change that caused it was released.

**Cause.** Dated reports had been given boots of their own. Where the order across boots was unknown both stood, which is safe only for a value: a withdrawal contests nothing.

**Fix.** A withdrawal ends each earlier all-clear of its witness, and a warning too if it has no date or age and is not in doubt. With no treaty, one that is not in doubt ends whatever it does not predate.

**Test.** `TestAQueuedWithdrawalEndsItsTopicsWordsInEveryBoot`, `TestAWithdrawalWithATypedTime`, `TestAWithdrawalInDoubtEndsOnlyAnAllClear`.

**Cost.** An old withdrawal that comes late ends a newer all-clear. The treaty is parsed once for each batch that is saved; not measured. A dated and an undated value of one witness still contest each other while their order is unknown.
