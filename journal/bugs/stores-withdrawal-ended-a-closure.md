# The withdrawal for a kept closure ended a shareable one

**What.** A crew's shareable closure held abroad, or was still on its way. The crew said closed again, citing a home-only report, and the partner showed the bridge clear.

**Found by** a model acting as a tester of [the fix](all-clear-outlives-a-kept-closure.md) that caused it.

**Cause.** The store's withdrawal had the kept report's number and stamp, so it ended all that came before. Its check did not see a closure that was replaced but still held.

**Fix.** It has the all-clear's own stamp, and the next number. It is not sent if it would take anything but an all-clear out of sight, abroad or at home. It now shows nothing of the kept report. Since its number may be that of another thing's secret, no withdrawal vouches for a citation.

**Test.** `homeonly` `TestAWithdrawalForAKeptCautionOpensNothing`, over a crew's random reports in random order; `api` `TestCitingAHomeOnlyReportOfAnotherThing`.

**Cost.** Its number may also be that of a report on another fact.

**Still open.** `stores-withdrawal-hides-a-late-report`. In 30,000 seeds, the checks that failed fell from 336 to 28. In each of those, one report is backdated, and one is saved after the withdrawal. The rule keeps a warning in sight if it is graver than a lower number that stands, and a restriction if it is graver than a backdated "open". The withdrawal has an equal number, and is graver than a restriction. It cannot have a lower number or an earlier stamp, or it would end nothing. To mend that takes a change of the rule, which was not tried.

**Since undone.** The withdrawal for a kept closure [was removed](store-spoke-in-a-sources-name.md), with its tests.
