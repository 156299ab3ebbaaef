# An honest partner's reports stop at a limit

**What.** A partner's account and a network's budgets of documents only fill. At a limit the partner's reports wait until an operator raises it. There is an alarm at half, and a page at the limit.

**Found by** a model, by reading.

**Cause.** Nothing that was saved is ever dropped, and disks are finite. So some limit must stop a partner that goes on reporting, and the only choice is whether home's own reports still have room then.
Ten thousand polled warnings [take 64 GiB in about a year](../newest-list-wins.md). The default is half of the disk, so to give a partner all of it would at best double that time.

**Still open** (`limits-last-a-lifetime`). A fix needs old reports to expire, which would break the first promise.

| Built in a scratch copy | What happened |
| --- | --- |
| A full account opens for half of each minute | [Every limit was passed](../reports-and-points-that-wait.md), by any partner |
| Revocations have no budget | A partner's flood of them was taken whole (`TestThePolicySaysOnlyThatAPartnerIsOverdrawn`). Every node holds each document in memory for good |

To let only hazards past a full account was not built: they are sealed in blocks with other reports, and the polled warnings are hazards themselves.

**Test.** `TestAnHonestPartnerNeverStopsAtItsAccountsLimit` and `TestABudgetOfDocumentsIsRenewed`, which are expected to fail.

**Since then** the accounts of boots, of their names and of eras [are renewed](../freeing-names.md). The first test now fills the share of the disk, which is not.
