# A newcomer caught up without the history of a member that has a sharing rule

**What.** A member closed a road, and later restricted another kind. A newcomer said that it had caught up, and showed the road as clear, until that member's copies had crossed. If the member was cut off, that lasted as long as the cut.

**Found by** a model that tested the released program.

**Cause.** The newcomer owed only the spans that it could fetch. It took the copies of a mixed span to be among those, but only the origin makes them, after it has heard of the newcomer.

**Fix.** While a neighbour lists a mixed span that is lacking, the newcomer needs an inventory of that origin's which names its present rules, and all that it lists. For a leaver, that of a member which holds its copies will do. An import point would not do, since it may be older than the span.

**Test.** `TestANewcomerWaitsForTheCopiesOfARestrictingMembersHistory`.

**Cost.** A newcomer shows nothing as clear while such a member is cut off, and never does if that member is dropped before it has made the copies.
