# A former site's tokens worked after a takeover

**What.** A revoked operator could enrol a reader at a former site that nobody had reached, and read the real network with that token.

**Found by** a model that wrote the threat model.

**Cause.** Both sites have the stores' keys, and a token was checked only by its signature.

**Fix.** After a takeover, a store checks a token that can read against the roster, once in each run. If nothing was ever lost, a token that is not there came from another site.

**Test.** `TestATokenThatAFormerSiteIssuesIsRefusedAfterATakeover`.

**Cost.** In such a network, a reader's first request at a restarted store needs the majority of the partition that has its enrolment.

**Still open.** After a loss, the token has the very bytes of an honest one whose enrolment was lost, which must work. So does a token for a name that is enrolled alike at both sites. Tokens that only report are let in, so that a crew which was enrolled at the wrong site can still report a hazard.

**Since undone.** The simulation showed the fix refusing a good token, in `TestAPartnerFillsEachOfItsBudgets`. The bug is open again.
