# A shelter that had gone from a junior's list stayed open in no queue

**What.** The newest list lacked a shelter, and its loader was not credible. The import said so, and the fact stayed settled as open.

**Found by** a model acting as a tester.

**Cause.** Such a loader's other values oppose a senior's, but a withdrawal has no vote.

**Fix.** A withdrawal that is too low to end a clear value of its feed is flagged `arrived-later`, which queues the fact until a senior's next list.

**Test.** In `TestTheNewestListWins`, "an all-clear that has gone from the list of a loader who is not credible is queued".

**Cost.** The fact still shows the senior's value. Any mapped source can queue a feed's facts, as it could by opposing them.
