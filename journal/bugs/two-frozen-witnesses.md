# Two stores frozen together confirmed a stale time

**What.** In a network of more than five stores, a store confirmed the time with two of the three replicas of one partition, itself
included. Two of them frozen and thawed together, as on one host, agreed with each other, and stamped reports a whole freeze too early.
The committee of five bears two faulty clocks; this short cut bore one.

**Shown by** `TestTwoStoresFrozenTogetherConfirmNoStaleTime`, which freezes each pair of eight stores for a minute. Readings missed the
true time by that minute.

**Fix.** Four witnesses, of which three must agree, at the cost of one more call a round. They are the stores before it in a ring that
alternates zones, whatever the number of replicas. The stores *after* it were tried first, and `TestHundredStores` failed: the next founder
then had no member among its witnesses, and noticed a dead committee only at its next poll.

| Rejected, on paper | Why |
| --- | --- |
| All three replicas must agree | One paused store would hold up every round of its neighbours. |
| Five witnesses | Bears no more faulty clocks, for another call. |
| Always ask the committee | Each member would answer up to 2,500 calls a second at a hundred stores. |
