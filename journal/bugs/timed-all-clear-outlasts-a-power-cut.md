# An all-clear for 12 hours outlasted a power cut of three days

**What.** A closure was ruled open for 12 hours, and all the stores then lost power for three days. Reports after that did not end the ruling, and nothing was queued.

**Found by** a model acting as a tester, on real processes.

**Cause.** A ruling ended only when a report was provably that much later. Across a gap of unknown length, that takes the gap to be nothing.

**Fix.** A ruling that is no warning may be over once a report comes that it does not name, and that may be any time later. It then overrules no ruled closure or restriction, and a fact that it settles is queued for `unknown-age`. It is not taken to have ended, since that would lift a timed restriction early.

**Test.** `bridge/14` and `bridge/15` in `internal/verdict/testdata/rulings.txt`.

**Cost.** A short power cut queues such facts too, at their next report.
