# One fast clock mislabelled every later era

**What.** One of the first two stores back had a clock five years fast. After it was put right, labels stayed four years off, and a dated report had a stamp four years wide.

**Found by** a model acting as a tester, with clock faults on running networks.

**Cause.** The median of two was the later. Each era's number must be greater than the last, and its labels could begin only a year before its number says.

**Fix.** Of two clocks the earlier counts, unless it is before a time that has been told. Labels may begin 15 years before.

**Test.** `TestAFastClockMislabelsNoEraButItsOwn`.

**Cost.** If most clocks are reset to 1970, labels fall back by up to 15 years, where it was one.
