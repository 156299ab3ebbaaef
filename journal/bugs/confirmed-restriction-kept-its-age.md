# A restriction that lists confirmed lost to an older open

**What.** Today's list still said restricted. After a cut, the partner's open of yesterday was settled.

**Found by** a model that tested the clients on the real programs.

**Cause.** Only warnings were said again as they aged.

**Fix.** So is a value that the treaty lists between the hazards and the all-clear, while it is the one shown and no ruling stands. Otherwise a poll would end a crew's closure.

**Test.** In `TestWhatIsLeftUntouchedOpensNothing`, "a confirmed restriction outlasts an older all-clear" and "and its age is no reason to end a closure".

**Cost.** An observation for each restriction and window. Another authority's home-only closure, of which the loader may not learn, can be answered by it, as by any later report.
