# A retry made a second ruling

**What.** A ruling of closed that named nothing was sent again after a report of open. It was saved anew, weighed that report, and took a conflict that nobody had seen out of the queue.

**Found by** a model acting as a tester, on running networks.

**Cause.** A request passed for a retry only if the first try named all that it would name now.

**Fix.** A request that says nothing of what was seen is matched by its words alone.

**Test.** `TestRulings`, under "retries".

**Cost.** None.
