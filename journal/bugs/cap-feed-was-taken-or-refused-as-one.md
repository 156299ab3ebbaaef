# A CAP feed was taken or refused as one

**What.** One wrong test message kept out every warning, and IPAWS's list could not be read. A second page was never read, nor a new message at a reused address. A poll that lacked an update still saved the cancellation beside it.

**Found by** a model, as tester, on the real program.

**Cause.** The reader stopped at the first error and ignored the feed's own links. Nothing told the loader what was missing.

**Fix.** Each entry is read by itself, and next pages are followed. A missing message holds back the endings of the alerts that it may update. A link with no date is fetched at each poll.

**Test.** `TestAWrongEntryKeepsOutNoOther`, `TestAMissingMessageHoldsBackOnlyTheEndingsThatItMayConcern`, `TestAFeedOfAlertsIsFollowedToItsLastPage` and `TestAnUndatedLinkIsReadAtEachPoll`.

**Cost.** While a link is dead, no alert from before its date ends. Undated links cost a call each at every poll.

**Faults of that fix.** A model, as tester, found three. A feed with over 50 pages, or whose next page is itself, ended no alert; a poll now stops at a page that it has read, and pages that go from new to old hold back only the endings of older alerts. A Cancel that was held back was forgotten; a running watcher now keeps it. An error under `<alerts>` was a good poll, and is now a missing message. The tests are `TestAnEndlessFeedOfAlertsIsMissingOnlyItsOldest`, `TestACancelThatWasHeldBackOutlastsItsEntry` and `TestAnErrorInThePlaceOfAlertsIsMissing`. The cost is the memory of the held endings.
