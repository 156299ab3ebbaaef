# A changed webhook never told that a hazard had ended

**What.** A webhook was added again with another area. A closure that it had named, and that had ended since its last message, was never called ended.

**Found by** a model acting as tester, on the real programs.

**Cause.** Another area or kind began a new account of what the receiver had been told.

**Fix.** The account lasts as long as the URL and `on`. A hazard of a kind that is no longer followed is told as `outside`, like one of another area, and never as ended.

**Test.** `TestAHookWhoseFilterChangesCarriesOn` in `internal/service/webhook/aside_test.go`.

**Cost.** A look at a webhook of some kinds lists the hazards of all kinds.
