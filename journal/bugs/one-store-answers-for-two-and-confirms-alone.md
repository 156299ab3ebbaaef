# One store answered for two

**Found by** a model acting as tester, on real processes.

**How it showed.** A dead store's address led to a live one, which gave two receipts and called 50 closures saved by itself.

**Cause.** No call between nodes checked who answered.

**Fix.** Every call at home names its node in a header, and any other node refuses it. The caller counts that as a store that is down. A trunk is opened for one name.

**Test.** `store` `TestAStoreDoesNotAnswerForAnother`; `sim` `TestAStoreDoesNotCountForTheOneWhoseAddressLeadsToIt`.

**Cost.** Calls at home are version 3, so a network's nodes upgrade together. Calls on a link stay version 2.
