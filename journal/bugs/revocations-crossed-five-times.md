# Revocations crossed five times, ahead of a closure

**What.** After 1,500 revocations in a cut, a closure waited 62 s on a link of 200 kbit/s, and 87 s in the test. For 428 kB of revocations, 2.2 MB crossed.

**Found by** a model acting as a tester, on the real programs.

**Cause.** Reports [wait for documents](import-point-passes-a-revocation.md). Three envoys pushed the same batches that three others pulled, and a pusher cannot tell that its batch was old news.

**Fix.** An envoy pushes one pass, and leaves the rest for the partner to fetch. A store that only checks another's work begins with 4 KiB. In twelve runs the closure crossed in 26 to 30 s, with 0.59 to 0.69 MB. The first change alone gave 38 and 72 s.

**Still open** (`closure-waits-for-revocations`). The revocations alone take 17 s on that link. Closures cannot go first: they are sealed in blocks with all-clears, whose sources may be among the revoked. Naming many sources in one revocation would be far smaller, but each is revoked by its own request.

**Test.** `TestManyRevocationsHoldUpNoClosureOnAThinLink`.

**Cost.** A burst of statements that is larger than a pass waits for the partner's next check, about 20 s. A check that finds much takes four more passes.
