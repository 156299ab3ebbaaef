# `upgrade finish` succeeded beside nodes of the old release

**Found by** a model acting as a tester, on the real program.

**How it showed.** With two stores of three on 0.4.0, it said that there was nothing to finish.

**Cause.** Obstacles were dropped unless some node served a later version.

**Fix.** A node that gives no answer is always an obstacle.

**Test.** `TestNoUpgradeIsFinishedBesideANodeThatGivesNoAnswer`.

**Cost.** The command fails while a node is down, even with nothing to finish.
