# Hosts were judged again for each call for their rows

**What.** With more than three stores and steady writes, a slow round grew slower still. With calls of 4 s, one status took 57.6 s of simulated time, where its four calls need 16.

**Found by** a model that studied the real storm, by reading. It was then shown on five simulated stores.

**Cause.** A store forgot after a second that it had judged its hosts for a list. Each later call for their rows had them judged again, on all that had been written since. A shared round also went under a new id, which no other store had met.

**Fix.** A store that is only asked for rows remembers its last 256 rounds, however long ago. A shared round passes on the ids of all its lists. That status now takes 17.6 s.

**Test.** `TestHostsAreJudgedOnceForAListHoweverOftenTheirRowsAreAskedFor`.

**Cost.** None was found. The rows still reflect all that was saved before the list began.
