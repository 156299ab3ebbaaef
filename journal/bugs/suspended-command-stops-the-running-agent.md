# A suspended command stopped the running agent

**What.** After Ctrl-Z, closures waited beside a healthy store.

**Found by** a model acting as a tester, on running programs.

**Cause.** It held the senders' lock.

**Fix.** Two senders are now safe, so a holder that has not touched the lock for 5 s is not waited for. Ctrl-Z also waits for the transaction in hand; that part has no test.

**Test.** `TestASuspendedSenderIsNotWaitedFor`.

**Cost.** A batch may be sent twice, under its ids.
