# An upgraded agent took a replay for news

**What.** On a session that 0.1.0 had made, no retain flag ever came.

**Found by** a model acting as a tester, on running programs.

**Cause.** Mosquitto 2.0.11 keeps the options of a subscription that exists.

**Fix.** Each filter is unsubscribed and subscribed once, while a shared subscription of this session alone stands in. A message that comes by both counts once.

**Test.** `TestAnOldSubscriptionIsRenewedWithNoGap`.

**Cost.** Three more calls, once. Messages that were queued before then have no flag, and a `$share` filter is not renewed.
