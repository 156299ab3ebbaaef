# The console's map showed no red inside an unsafe zone

**Found by** a model, as a tester in a browser.

**How it showed.** Among 3,000 streets, a town inside a large unsafe zone, which a closed highway crossed, had only grey counts. With the Hazard filter the map said "Nothing in this view". In a hub's layout, the banner also hatched every relayed member as stale for good.

**Cause.** A tile of over 2,000 things has only cells, and a shape is counted in the one cell of its position, which can be out of view. The notice looked only at positions. The banner took any link that is not up for a cut.

**Fix.** Beside its cells a tile has `wide`: the 500 widest lines and areas that show a hazard or are queued. The notice heeds a shape's extent. A relayed member is judged by its import point.

**Test.** `TestTheMapDrawsAWideHazardAmongThousandsOfThings`, `TestAMemberThatIsRelayedAndUpToDateIsNotStale`.

**Cost.** A crowded tile may carry 500 outlines of up to 256 points. Narrower shapes than those still have only their cell's badge.
