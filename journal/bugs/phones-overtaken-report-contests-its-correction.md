# A phone's overtaken report contested its correction

**What.** A closure's upload was lost, and the crew's later "open" overtook it. When the closure arrived an hour later, the road was contested on one witness's two reports.

**Found by** a model acting as tester, on the real programs.

**Cause.** A report that had failed went after all fresh ones, even on its own fact. The page's clock stands still while it is closed, so the lower number ended later, as after a restart. The Go client let such a correction ride in another thing's batch.

**Fix.** In both clients a report goes with or after the earlier ones on its fact, unless those are over 2 KiB and so may be failing for their size. In JavaScript, a correction of the same minute shares its report's upload.

**Test.** `TestNoCorrectionOvertakesWhatItCorrects` in `client/flush_test.go`, and `TestNoReportHoldsUpTheJavaScriptClientsOthers` in `internal/server/console/outbox_test.go`.

**Cost.** A larger report can still be overtaken, and the fact is then contested.
