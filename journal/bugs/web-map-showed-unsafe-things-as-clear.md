# The web map showed things as clear that the console did not

**Found by** a model, as a tester.

**How it showed.** On `/v1/map` a road was `clear` with an active incident, beside a flooded twin, or once a home-only reading had joined two shared ones that disagreed. The layers said `not clear` of each. A misspelt kind gave an empty map with no warning.

**Cause.** The route took a shareable export of facts, and chose each thing's fact by a ranking of its own. That ranking knew nothing of restrictions that are no hazards, of twins, or of facts that the export had left out.

**Fix.** The ranking is deleted. The route streams things as the picture chooses them, among the facts that another network may have, and a thing is clear only if it is so at home. A fact that others may not see no longer hides one that they may. The layer warns of each kind that has no feature, which gives away no kind that is held only at home.

**Test.** `TestAWebMapsTokenReadsOnlyShareableLayers`.

**Cost.** A viewer can tell that a thing whose shared facts are all harmless is not clear, though not why. The other choice was an all-clear over a known closure.
