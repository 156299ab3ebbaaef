# An export of the past gave no warning of a misspelt kind

**What.** `--kind road,brigde --at` gave the roads and said nothing of the bridges.

**Found by** a model that tested the released programs from outside.

**Cause.** Only the present picture was asked which parts of a filter match nothing.

**Fix.** The past picture is asked in the same way.

**Test.** `TestEveryRouteFindsAHazardHoweverItIsSpelt`.

**Cost.** An export of the past that has a list in its filter, or finds nothing, reads the past once more.
