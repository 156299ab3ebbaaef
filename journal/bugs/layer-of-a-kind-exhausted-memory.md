# One page of a kind's layer exhausted memory

**What.** A page of 10,000 shelters with 60 numbers each took a store of 256 MiB to 500.

**Found by** a model acting as a tester.

**Cause.** A page's size counted only texts and shapes, so a number took no room.

**Fix.** Each fact of a row counts 512 bytes. Every list also counts its ids, its attributes and the names of its sources.

**Test.** `TestPagesOfThingsWithManyFiguresEndEarlyAndMissNothing`.

**Cost.** A page of a layer ends at about 15,000 facts, so a GIS asks for more pages.
