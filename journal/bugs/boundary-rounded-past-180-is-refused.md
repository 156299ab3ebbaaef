# A boundary that rounding had left past 180° was refused

**What.** A province with an edge at 180.00000000000006 could not be loaded.

**Found by** a model that tested the released program.

**Cause.** Positions were compared with the edge of the map exactly.

**Fix.** A position within a tenth of a millimetre of the edge is put on it.

**Test.** `TestRoundingPastTheEdgeOfTheMapIsNoError`.

**Cost.** No format changed, and nothing is refused that was answered. Its speed was not measured.
