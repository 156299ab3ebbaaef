# One damaged byte hid an agent's enrolment

**What.** With a page's count of values lowered in `agent.db`, every command said that no agent was enrolled, and the waiting closures were never sent.

**Found by** a model acting as a tester, on running programs.

**Cause.** Such a page seems whole, and a missing enrolment was not taken for damage.

**Fix.** The database is rebuilt if it lacks an enrolment while `membership.json` exists, or a memory while the lock file has one.

**Test.** `field` `TestDamageThatHidesTheEnrolmentOrTheMemoryLosesNothing`.

**Cost.** Two more look-ups in each transaction.
