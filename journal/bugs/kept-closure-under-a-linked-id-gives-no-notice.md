# A closure that was kept under a linked id gave no notice

**What.** A crew called a bridge open under one id, and closed it under an agreed one, in a report that a store kept at home. The partner showed the bridge clear.

**Found by** a model acting as tester, on the real programs.

**Cause.** What a kept warning owes was worked out from one id's records, and the all-clear was in another partition.

**Fix.** If a thing has a kept warning and a statement on a link, its agreed ids are looked at too: at the write, and every 30 s if any of them has changed. The notice is saved under the all-clear's id.

**Test.** `httpapi` `TestAKeptClosureUnderAnAgreedIDQueuesTheAllClearAbroad`; `ingest` `TestAnAllClearUnderAnAgreedIDHasANoticeUntilItIsReplaced`.

**Cost.** A store that holds such a thing makes two rounds of calls every 30 s. A link or an all-clear that comes after the kept warning waits that long for its notice. After a parting, a notice stays until later reports overtake it or a ruling answers it.
