# A returning gateway fed a dropped member

**Found by.** A model acting as tester, on real processes.

**How it showed.** A gateway was cut off from its stores while a member was dropped. When it came back, that member got up to 1,000 of 1,000 later
reports.

**Cause.** Only the gateway checked membership.

**Fix.** Each store checks it too, wherever it checks a pause.

**Test.** `TestAStoreShutsOutADroppedMemberWhateverItsGatewayKnows` checks the store's refusal, and not the race.

**Cost.** None.
