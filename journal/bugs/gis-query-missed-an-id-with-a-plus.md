# A GIS query missed an id with a plus sign

**What.** `thing = 'road/E6 km 12+300'` gave no feature and no error.

**Found by** a model that tested the released programs from outside.

**Cause.** GDAL 3.6 sends the plus as it is, and the store read it as a space, as forms mean it.

**Fix.** A query with a plus that finds nothing is tried with the plus as itself. If things of both spellings exist, GDAL still gets the one with the space, since the requests are the same bytes.

**Test.** `TestEveryRouteFindsAHazardHoweverItIsSpelt`.

**Cost.** Such a query reads twice.
