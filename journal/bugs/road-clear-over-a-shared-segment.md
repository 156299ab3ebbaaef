# A road was clear over a segment that showed closed

**What.** Two roads shared a segment. One was closed as a whole, so the segment showed closed, and the other road stayed clear.

**Found by** a model, as a tester of real processes at `ef412895`.

**Cause.** A relative was judged with no relatives of its own.

**Fix.** The other wholes of an id's parts are relatives too. Each warns the id while it warns a shared part, and no ruling on that part has answered it.

**Test.** `TestHazardsPassBetweenPartsAndWholesAndNothingElseDoes`, whose model now has this rule, and `TestARulingOnASharedPartStopsWhatPassesThroughIt`.

**Cost.** A whole gathers up to 256 more ids.
