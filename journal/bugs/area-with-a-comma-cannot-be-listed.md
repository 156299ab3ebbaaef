# An area with a comma in its name could not be listed beside another

**What.** `area=Elm, City of,Ash` was refused.

**Found by** a model that tested the released program.

**Cause.** The list was split at every comma, unless the whole of it was one name.

**Fix.** The longest run of items that names an area is taken.

**Test.** `TestAnAreaWhoseNameHasACommaIsListedBesideOthers`.

**Cost.** No format changed, and nothing is refused that was answered. Its speed was not measured.
