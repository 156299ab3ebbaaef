# The plain feed gave no before

**What.** A follower without `on` was never told what a fact had said before its hazard began or ended.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** The earlier state was worked out only for alerts.

**Fix.** It is worked out for every follower with a cursor. If it rests on a home-only report and the fact no longer does, a plain follower gets `unknown`, so that the fact is labelled as in a list.

**Test.** `TestFollowersAndWebhooksEndWithWhatAFreshQueryGives`.

**Cost.** A plain follower's failover now reads the logs, as that of a follower of alerts did. A program that compares its copy with a list must leave `before` out.

**Also tried.** Two standing cases compare a follower's rows with a list's whole, and so fail on `before`. Giving it only where the fact had another value passed both. But the seeded test then found a follower that was not told of a hazard that began, so that was undone.
