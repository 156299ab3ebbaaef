# A webhook forgot a hazard whose id was linked

**What.** A named hazard's id was linked to another, and its end was never told. Nor was that of an id which had had its hazard only by a link.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** A second id was dropped from the account while the receiver still held it. An id with no report of its own had no row to name.

**Fix.** The account keeps a named id, uncounted, until its row is no hazard. The same holds if only a home-only report ends it. A fact that has gone is named too.

**Test.** `TestAHazardIsEndedUnderEachIdThatNamedIt` and `TestFollowersAndWebhooksEndWithWhatAFreshQueryGives`.

**Cost.** No format changed, and nothing is refused that was answered.
