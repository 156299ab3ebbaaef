# A webhook never ended a withdrawn closure beside a home-only report

**What.** A named closure was withdrawn, on a fact that also had a home-only "open". The desk got only a count, and held the closure for good.

**Found by** a model acting as tester, on the real programs.

**Cause.** A fact was described only if it was alike with its home-only reports and without. Here it was open at home, and unknown to others.

**Fix.** A fact that has ended in both ways is described as others see it.

**Test.** `TestAWithdrawnClosureEndsBesideAHomeOnlyReport` in `internal/service/webhook/aside_test.go`.

**Cost.** None.
