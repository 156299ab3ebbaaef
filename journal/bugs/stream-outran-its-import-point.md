# A stream's rows did not bear out its import point

**What.** `GET /v1/observations` gave a partner's import point, and lacked 11 reports saved before it. Exports of facts could do the same.

**Found by** the audit: on real machines at `45e5b42`, just after a store returned from a power cut, and in seed 350 with five stores.

**Cause.** A stream takes its import points from one call and each page from another. A store that had just restarted passed the first to a
replica that was up to date, became ready, and answered the page itself.

**Fix.** Each page carries the points that were promised, and a replica that has not reached them declines. Pinning the stream to its first
replicas was rejected, on paper: a long export would then end with any of them.

**The fix had a fault,** found by reading. The promised point is read back from its label, and a partner could give one so far in the past that its
label wrapped into the future. Every replica then declined, and no export worked. A label now never says more than its point.
