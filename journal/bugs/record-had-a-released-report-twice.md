# A record had a released report twice

**Found by** a model acting as a tester, on the real program.

**How it showed.** A report that was held at home and released had two rows in a record with `--home-only`.

**Cause.** Its two forms have two ids, and each got a row.

**Fix.** The two come together in a thing's history, and only one gets a row.

**Test.** `TestAReportThatWasHeldAndReleasedHasOneRow`.

**Cost.** None.
