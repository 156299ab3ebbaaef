# A move to a freed address declared a loss

**Found by** a model acting as tester, on real processes.

**How it showed.** Store 2 was moved to the address that store 3 had yet to leave. Both doubted their disks, and a loss was declared.

**Cause.** No call between nodes checked who answered. So each was held to the marks of the other.

**Fix.** Every call at home names its node in a header, and any other node refuses it. The caller counts that as a store that is down. A trunk is opened for one name.

**Test.** `store` `TestAStoreDoesNotAnswerForAnother`; `sim` `TestAStoreDoesNotCountForTheOneWhoseAddressLeadsToIt`.

**Cost.** As for [one store that answered for two](one-store-answers-for-two-and-confirms-alone.md).
