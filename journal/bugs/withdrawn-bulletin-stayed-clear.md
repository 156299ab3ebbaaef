# An all-clear bulletin stayed clear after its teller withdrew it

**Found by** a model acting as tester, on real processes.

**How it showed.** A desk told a bulletin `open`, and withdrew it ten minutes later with no token, or the same one. Both networks showed the bridge clear, in no queue.

**Cause.** Only a provably later bulletin ends another of its name, and a withdrawal that is left neither voted nor queued.

**Fix.** It queues the fact as `unheard` beside a clear bulletin of its name or series that is later neither by name nor by proof.

**Test.** `TestAWithdrawalThatIsNotProvablyLaterQueuesItsAllClear`.

**Cost.** The value stays `open`, in the queue, until a later bulletin or a ruling: a row has no sequence numbers to order the two. An all-clear that follows a withdrawal of its name with no proof is queued too.
