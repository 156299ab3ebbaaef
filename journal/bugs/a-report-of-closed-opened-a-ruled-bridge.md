# A report of closed opened a ruled bridge

**What.** An officer ruled a bridge closed for an hour. Seventy minutes later a passer-by said that it was closed, and it became clear, on the report that the ruling had overruled.

**Found by** a model acting as a tester, on the real programs.

**Cause.** Any counted report after its end ended a ruled hazard.

**Fix.** Unless the reports give a warning anyway, only a counted report that is no warning does. The first fix lacked that exception, and a tester found that an ended ruling then came back with the next flood, and went on overruling a deeper one.

**Test.** `TestScripts` (rulings.txt). `TestARulingOfHazardStandsUntilItIsEnded` now demands this too.

**Cost.** A timed ruling of hazard stands while the only later reports are hazards too weak to be shown. The change is within the unreleased rule 6.
