# Places in British and Austrian grids landed up to 45 m off

**What.** They missed PROJ's by 38 and 43 m at the grids' edges, and UTM by 8 m.

**Found by** a model, comparing the library with `gdaltransform`.

**Cause.** The library's inverse transverse Mercator raises a term to `3/2`, which in Go is 1. Its forward projection is right.

**Fix.** The result is projected back, and the miss is allowed for. On 13 points in ten systems the worst error against `gdaltransform` is 1.0 m.

**Test.** `TestGridsAreConvertedAtTheirEdgesToo`.

**Cost.** Three conversions for each point; not measured. Places in those grids move, so the next import reports their rows again.
