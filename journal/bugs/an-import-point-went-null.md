# An import point went null

**What.** While a partner's new era, which no crossing related to its last, had reached only some partitions, answers said that nothing had ever been imported.

**Found by** a model, which listed it as a known issue.

**Cause.** An answer's point is the least of its partitions', and each partition kept only its newest. Points of unrelated eras have no least.

**Fix.** Each partition also keeps, on disk, its last point in the era before. Replies carry both, and an answer falls back on the era that all its partitions have been in. Ordering the two eras by when they were heard was not built: it is a guess, and a point must be true.

**Test.** `TestImportPointsOfUnrelatedEras` and `TestAPointOfTheLastEraOutlastsARestartWhileTheNextComesIn`.

**Cost.** One more point for each partition and partner. A replica that was filled after the change never had the earlier point, and still gives null.
