# An undone crosswalk made one chain of all its ids

**What.** After 4,000 shifted pairs had been undone and the right ones agreed, the status took 37 to 41 processor seconds, and 2 without the wrong pairs.

**Found by** a model, as a tester of real processes at `ef412895`.

**Cause.** Every statement was followed, at any remove, in case a ruling lay under an id that had once been joined. Each id was judged with 31 others.

**Fix.** Links that the same networks signed never made a chain, so such former links are followed for two steps. The second is for release 0.4.0, which joined a road with each of its segments. Each id of such a crosswalk is now judged with 5 others.

**Test.** `TestAnUndoneCrosswalkChainsNothing`.

**Cost.** A ruling is missed if it lies three or more given-up links away, and the same networks have spoken on each. That needs a chain of four ids that was ruled on under release 0.4.0, or whose steps were each signed again by the others before they were undone.
