# The status did not count facts that are queued for a twin

**What.** The queue had a fact, and the status counted none.

**Found by** a model, reading the code.

**Cause.** The count was a sum over facts judged alone.

**Fix.** The status also reads the twins, without home-only reports, so that it stays the same in every network.

**Test.** `TestTheStatusCountsAFactThatIsQueuedForATwin`.

**Cost.** A status makes one more round of calls, and reads every pair of twins, as a page of the queue does.
