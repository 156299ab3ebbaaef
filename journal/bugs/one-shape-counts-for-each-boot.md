# A closure with a large shape is refused for good after many reboots

**What.** An agent reported a road with its line of 42,000 points. From the 25th boot each such report was refused. The agent dropped a closure that it had acknowledged, and the road stayed clear.

**Found by** a model acting as a tester.

**Cause.** Sightings are kept for each boot, and `Overloads` counts every copy of one shape. A recent fix caused this: fbccc13.

**Fix.** None, for lack of time.

**Test.** `TestOneShapeThatIsSentInManyBootsOverloadsNoThing`, which is expected to fail.
