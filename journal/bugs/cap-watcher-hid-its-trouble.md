# A CAP watcher's trouble went unseen

**What.** A dead watcher hid behind another whose address differed only in its query. A CDN's copy of three days before counted as current. After a restore, a warning that was still in the feed never came back.

**Found by** a model, as tester, on the real program.

**Cause.** A feed's name dropped the query, a poll of CAP gave no time, and the loader asked only once what its source had said.

**Fix.** The name ends in a digest of the address, less its keys. A cache's age is the poll's time. The loader asks at each poll.

**Test.** `TestFeedsThatDifferInMoreThanTheirKeysHaveDifferentNames`, `TestEachPollGoesByWhatTheNetworkHolds` and `TestAFrozenFeedOfAlertsGivesItsAge`.

**Cost.** Each poll reads all the alerts that its source has ever reported. A feed whose address has a query gets a new name, so its old one must be forgotten.
