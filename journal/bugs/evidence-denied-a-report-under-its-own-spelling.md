# Evidence denied a report under its own spelling

**What.** `report` and `why` took `Bridge/1207` for `bridge/1207`. `evidence` said that nothing had been reported.

**Found by** a model that tested the released programs from outside.

**Cause.** The routes of evidence and provenance did not look where a name lands.

**Fix.** They read through the same function as `/v1/thing`, and name any twin.

**Test.** `TestEveryRouteFindsAHazardHoweverItIsSpelt`.

**Cost.** None.
