# Notices were listed and counted as observations

**What.** A network's [notices](all-clear-outlives-a-kept-closure.md) appeared in the stream of observations and in the status's counts, though no client had sent them.

**Found by** the checker of recorded loads, which a model wrote and ran.

**Cause.** A notice is stored as a record, and every record was taken for an observation.

**Fix.** It is still a record, so it is signed, replicated and summarized as before, and a fact's inputs and history show it. But the ledger's count and the stream of observations leave it out. The stores' own format of that stream keeps it, for whoever judges facts again.
A signed statement was weighed as another carrier, and not built: statements have a lifetime budget, ignore sharing rules, and change the policy of every fact.

**Test.** `logstore` `TestEachObservationCountsOnce`. `TestAPartnerCannotTellThatThereAreHomeOnlyReports` again compares streams and counts with nothing left out, and checks what a notice holds.

**Cost.** A partner still learns from a notice that the source said more, and when. No fix can hide that: without the kept closure the all-clear is right, so a partner that shows anything else has been told.
A partner on an earlier release counts the notices that it takes, and keeps that count after its upgrade.
