# What waited for stopped stores was no merge

**What.** All of a network's stores stopped for twenty seconds, on machines that stayed up. No merge listed the partner's backlog. No release had this fault.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The journal's keeper knew a stop only as a gap of unknown length, and such stops are now measured.

**Fix.** A network has resumed after any stop, whether it was measured or not.

**Test.** `TestWhatWaitedThroughAMeasuredStopIsAMerge`.

**Cost.** None.
