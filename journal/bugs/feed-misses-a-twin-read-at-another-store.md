# A follower kept an all-clear beside a closed twin

**What.** Behind a load balancer, 28 of 30 roads stayed clear in a follower while a list queued them for a closed twin.

**Found by** a model acting as a tester, on running networks.

**Cause.** The feed sent a fact's twins only if the store knew of them at that moment, and it did not look. Nothing sent them later, nor when a treaty moved a doubt's rank.

**Fix.** It looks after each page. The cursor also has digests of the doubts that its follower holds, in 64 buckets, and the last page sends the twins of each bucket that differs.

**Test.** `TestAFollowerIsSentTheDoubtsThatItLacks`.

**Cost.** Each last page reads every pair of twins, at about 47 µs a pair. A cursor grows by up to 600 bytes. Old cursors still work.
