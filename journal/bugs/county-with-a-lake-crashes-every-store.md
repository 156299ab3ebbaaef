# A county whose lake crossed its border crashed the stores

**What.** An area whose second ring reached past the first was saved, and every read of it then panicked. With a webhook on that area, each store that took over the webhook ended, and did so again at each start.

**Found by** a model that tested the released program.

**Cause.** The library's bound of a polygon covers only its first ring, so the index of edges stepped outside its raster. The webhook's sender and the workers of scans ran on goroutines that nothing guarded.

**Fix.** `geometry.BoundOf` covers every ring. It is used when a boundary is indexed, so areas that are already stored are mended too. `host.Contain` turns a panic into the error of that read or message: in surveys, exports, streams of observations, mirrors, a merge's comparison and webhook senders. A mirror that panics starts over, and a sender reads its account again.
To clamp the raster would have ended the crash, and left the part outside the first ring's box in no area.

**Test.** `TestEveryRingOfAPolygonCounts`, `FuzzWhatIsParsedCanBeIndexedAndSearched`, `TestAPanicInAScanFailsOnlyThatRead` and `TestASenderThatPanicsTriesAgain`. `TestLinksAreasMarksAndSharingRulesOutliveAnUpgrade` opens such an area as the last release stored it.

**Cost.** No format changed, and nothing is refused that was answered. Its speed was not measured.
