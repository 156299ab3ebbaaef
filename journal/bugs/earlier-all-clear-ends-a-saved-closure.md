# An earlier all-clear ended a saved closure that has an old token

**What.** A crew closed a bridge under an old token, and then entered its notes: closed 40 minutes ago, open 20 minutes ago. The bridge was clear. So it was after one all-clear whose earlier time came by `dated` or `accuracy_seconds`.

**Found by** a model acting as a tester.

**Cause.** The aged closure has the same value, so it is not widened, and replaces the real one. `Hint.Aged` reads only the age. These are gaps in a recent fix, 66eb81f, which did not cause them.

**Fix.** The store [marks a backdated report](../backdated-reports.md), and the rule lets it end no plain report without proof. The widening of stamps is gone.

**Test.** `api` `TestNotesOfEarlierSightingsEndNoClosureWithAnOldToken`; `verdict` `TestAHazardOutlastsBackdatedReportsThatAreNotProvablyLater`, `testdata/readings.txt`.

**Cost.** See that page.
