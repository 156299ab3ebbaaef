# A merge was not shown after a brief cut

**What.** After 19 hours of link and a cut of 4 s, `/v1/links` did not say `merging` while 400 closures crossed.

**Found by** a model acting as a tester, on running networks.

**Cause.** The partner's present came from the recorded crossings, whose floor is up to 30 s low.

**Fix.** The store notes the points that its watches bring. It is merging until its import point has reached the first since the link returned, and the partner's present is no earlier than they show.

**Test.** `TestAMergeIsSeenAfterABriefCut`.

**Cost.** None. A store that imports no partition hears no point, and still goes by the crossings.
