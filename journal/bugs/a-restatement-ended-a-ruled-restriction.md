# A restatement ended a ruled restriction

**What.** An officer weighed an engineer's 40 t, and ruled 5 t. A quarter of an hour later the engineer said 40 t again, and that was settled, in no queue.

**Found by** a model acting as a tester, on real processes.

**Cause.** Every ruling that was not of a hazard was set aside once it was old and named no counted claim.

**Fix.** One that is more cautious than what the reports give is kept, and so is reopened.

**Test.** The end of `testdata/rulings.txt`, and the drill's model.

**Cost.** A ruled depth or count of beds stays in the queue when the reports improve, until someone rules again or withdraws it. A stated end avoids that.
