# A former site's tokens worked after a takeover

**What.** A revoked operator could enrol a reader at a former site that nobody had reached, and read the real network with that token. A rehearsal's tokens worked too.

**Found by** a model that wrote the threat model.

**Cause.** Both sites have the stores' keys, and a token was checked only by its signature.

**Tried and undone.** Commit `e0337021` checked a token's claims against the roster, after a takeover with no loss. It refused a token of the simulation's, which signs its own and enrols nobody. It also missed a rebuilt site, and a second token for a name that was enrolled already.

**Fix.** A reader's, officer's or relay's token has a serial, which the issuing site records in its roster. The serial says when it was issued, and under which addresses. A store looks up one from under other addresses, once in each run, and refuses it if a majority lacks it and no later loss explains that.

**Test.** `TestATokenThatAnotherSiteIssuesReadsNothing`.

**Cost.** Such an enrolment takes one more read and write, and its token is about 40 characters longer. After a move, a reader's first request at a restarted store needs one replica of the partition that has its enrolment.

**Still open.** Such a token can report, so that a crew which was enrolled at the wrong site can still tell of a hazard. One that is older than a loss has the very bytes of an honest one whose enrolment was lost, which must work. A hand-over brings the former site's serials with its enrolments.
