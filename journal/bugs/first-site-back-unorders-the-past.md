# The first site back from a power cut unordered the past

**What.** Three stores of nine lost power ten hours before the rest, and got it back first. A crew's new report did not replace its own of 3.5 hours before, for ten hours or for good.

**Found by** a model acting as a tester, with clock faults on running networks.

**Cause.** The new era followed only the times that its founders knew. Stores that joined later knew of later ones, and said nothing.

**Fix.** A store that has started records that the present follows what its `time` file held, if that says more.

**Test.** `TestASiteThatLostPowerFirstAndHasItBackFirstUnordersNothing`.

**Cost.** A statement or a few, after such a start.
