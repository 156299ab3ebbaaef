# A retry gained a lower bound, and opened a bridge

**What.** An old "open" rightly got no earliest time, and the bridge stayed closed. The same bytes, sent again 45 minutes later, made it clear in both networks.

**Found by** a model acting as a tester, with a sensor's clock 40 minutes fast, and with a report that was older than its token.

**Cause.** Whether a device's readings can be true depends on when they arrive. By the retry they could, and a stamp with an earliest was never compared with the one that was held.

**Fix.** A report that an earlier arrival could have stamped lower gets the stamp that is held.

**Test.** `api` `TestARetryGainsNoLowerBound`.

**Cost.** Such a report waits for one more barrier, and for its partition's picture. A steady clock that gives `time_token_at` is still taken at its word.

The tester then showed the same with `accuracy_seconds`, after a power cut from which the stores came back 40 minutes slow. The same fix covers it: `timeline` `TestADatedRetryWithNoTokenOfItsEraIsFickle`.
