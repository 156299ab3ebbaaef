# A read was unconfirmed because its replica was behind with imports

**What.** Just after one store had restarted, during a merge, a read said that it was unconfirmed and showed nothing as clear, although every store answered.

**Found by** seed 750424 of the simulation. A model traced it from the record. The seed passed in a replay, so the cause is inferred, and shown only by the test.

**Cause.** A restarted replica meets every other before it answers. If the first that it met had a backlog or a summary that it lacked, it left the read to another replica. If a later one had, it took that one for away.

**Fix.** It leaves the read to another replica in both cases.

**Test.** `TestAReplicaThatIsBehindWithImportsCallsNoReadUnconfirmed` fails without the fix.

**Cost.** Such a read makes a further call.
