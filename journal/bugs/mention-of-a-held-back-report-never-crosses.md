# A report that mentioned a held-back one never crossed

**What.** `46fe55e` kept a first-hand closure at home because its note had the id of a repeat that was held back. `held-back list` never showed it. A report that was released was flagged `twin`, as if its device were cloned.

**Found by** a model acting as a tester.

**Cause.** Only repeats and withdrawals were listed, and a released report's first id still counted as a secret. The flag compared only source, boot and number.

**Fix.** A report is listed once all the home-only ones that it mentions have been released. Records that differ only in being home-only are not flagged.

**Test.** `TestWhatMentionsAReleasedReportCanFollowIt`.

**Cost.** The operator lists again after a release. Home still lists and counts both records, as each has an id that others may cite.
