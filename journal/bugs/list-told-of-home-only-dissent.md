# A list told its loader of another authority's home-only report

**What.** A source may not read the picture. By loading a list it could learn that another authority's home-only report opposed it.

**Found by** a model acting as a tester.

**Cause.** The importer had to be told of any dissent, since nothing else made it say a closure again.

**Fix.** Warnings are now said again in any case, so the store answers as if those reports were not there.

The loader still learns that a shareable report, its own authority's, or a ruling opposes its list. Without that, a list would have to say all its values again in each window, or a passer-by's "closed" would stand against its "open" for good.
Telling only credible loaders was built, and taken out again: a clerk's list then never answered a crew, and two stories of `TestFeedsAmongOtherWitnesses` failed.

**Test.** "a list is no way to read a number", in `TestTheNewestListWins`. Its last part is expected to fail.

**Cost.** Another authority's home-only hazard is no longer answered by a list that goes on saying "open".

**Since.** Mended: a loader is told nothing of other witnesses. See [a list reports once, and doubts the rest](../lists-and-doubts.md).
