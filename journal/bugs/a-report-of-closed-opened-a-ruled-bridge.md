# A report of closed opened a ruled bridge

**What.** An officer ruled a bridge closed for an hour. Seventy minutes later a passer-by said that it was closed, and it became clear, on the report that the ruling had overruled.

**Found by** a model acting as a tester, on the real programs.

**Cause.** Any counted report after its end ended a ruled hazard.

**Fix.** Only a counted report that is no warning does.

**Test.** `TestScripts` (rulings.txt). `TestARulingOfHazardStandsUntilItIsEnded` now demands this too.

**Cost.** A timed ruling of hazard stands while later reports are hazards too, and is reopened if they differ from it. The change is within the unreleased rule 6.
