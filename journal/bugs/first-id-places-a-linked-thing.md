# A passer-by's place under the first id moved a linked bridge

**What.** Agreed ids were drawn at the place of the first in byte order, though a crew had placed the other.

**Found by** a model acting as a tester.

**Cause.** A partition gave each id's place, but not the class of the report behind it.

**Fix.** It gives the class too. The highest wins, and a point gives way to a shape by the same test as under one id. Of equals the first id still wins, so that a crossing moves nothing.

**Test.** `picture` `TestAPlaceOfALowerClassUnderTheFirstIDMovesNothing`.

**Cost.** Two small numbers for each id that is gathered.
