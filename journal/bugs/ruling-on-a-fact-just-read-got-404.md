# A ruling on a fact that its author had just read got a 404

**What.** An officer read a fact at one store and ruled at another, which answered that nothing had been reported.

**Found by** the checker of recorded loads, once in 13,128 calls. A model acting as a tester met it too.

**Cause.** By reading, and not traced in that run: the fact's only report was a partner's, which reaches the replicas at different times.

**Fix.** A request that has `seen` or `weighed` gets a 409 for a fact that is not found, as it does when the inputs differ in any other way. So its sender reads again.

**Test.** `api` `TestRulings/refusals`.

**Cost.** A misspelt name in such a request is a 409 too.
