# A browser test clicked between two lines of a link, and another compared wall times

**Found by** a model that ran CI on another machine, under load. It also wrote both fixes.

**How it showed.** `TestPages` failed 9 runs of 9 there. `TestALongOutlineIsNotWalkedForEachArea` failed 11 of 31 at a load near 350.

**Cause.** With that machine's fonts a link wrapped onto four lines, and the middle of its box lay between two. The other test compared two wall times, of which only the longer outlasts a time slice.

**Fix.** A click aims at the link's first line. The second test compares its thread's processor time, with the same limit.

**Test.** Those two tests. They then passed 3 of 3 and 50 of 50.

**Cost.** None.
