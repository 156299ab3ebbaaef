# A restart marked unheard closures as old

**What.** After all stores restarted, 3 to 9 of 100 new closures came only with `again`, which the console does not count.

**Found by** a model acting as a tester, on the real programs.

**Cause.** On the later pages of a partition the cursor has the time of the pass, and no longer the follower's, so the search for causes began too late.

**Fix.** Those pages mark nothing.

**Test.** `TestAClosureSinceTheCursorIsNeverMarkedAsOld`.

**Cost.** Old alerts on such a page looked like news, until [the cursor kept the follower's time](restart-buried-an-alert-under-linked-things-elsewhere.md).
