# A paused store made a merge on a healthy link

**What.** A store that was paused for a few seconds listed a merge on a healthy link.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The store blamed its own stop on others, in two places. Its call to its gateway had timed out when it resumed, so it took the link for down. It also timed a bulletin by its own clock.

**Fix.** A process notes its own stops. A call to a gateway that fails across a stop is made once more, and their length is taken off a bulletin's delay. A first version counted the delay only from the last stop, and a tester showed that a stop of 0.7 s then hid a real cut. Another showed that what waited through a long pause of all stores was in no merge, so only stops of under five seconds are excused. After a longer one, the journal's keeper opens a merge from its last look before the stop.

**Test.** `TestAStoresOwnStopCutsNoLink`, `TestAWatchersOwnStopIsNotHeldAgainstTheLink` and `TestAProcessKnowsOfItsStopAsSoonAsItResumes`. The tester's script passes.

**Cost.** A store that resumes takes 2.25 s longer to give up on a gateway that has died meanwhile. A longer pause of one store can still be listed as a merge.
