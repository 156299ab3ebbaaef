# A CAP alert missed a county that it named

**What.** One area had a polygon, and another only a geocode or the placeholder `0,0 0`. The second county was not told.

**Found by** a model, as tester, on the real program.

**Cause.** The shapes were taken for the whole area.

**Fix.** An alert has no place if any of its areas has no shape, and the import says so.

**Test.** `TestTheShapesOfOnlySomeAreasAreNoPlace`.

**Cost.** Such an alert is on no map, and every area is told of it.
