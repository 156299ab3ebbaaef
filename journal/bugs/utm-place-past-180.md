# A UTM place past 180° landed on another continent, and PostGIS's heights were refused

**What.** A bridge in Fiji was placed at -111.66, -58.87. A list with `POINT(10 50 12)` or `LINESTRINGM` did not load.

**Found by** a model that tested the released programs from outside.

**Cause.** The correction of the library's inverse projected a wrapped longitude back. The reader of WKT knows only ISO's marks of heights.

**Fix.** The correction works within the projection, and a place that does not convert back to a metre is refused. WKT that fails is tried again without heights.

**Test.** `TestGridsAreConvertedAtTheirEdgesToo`, `TestAPositionThatItsGridLacksIsRefused`, `TestHeightsAndMeasuresAreReadHoweverTheyAreMarked`.

**Cost.** None. Menorca in UTM zone 30, far outside it, is still 4 m out.
