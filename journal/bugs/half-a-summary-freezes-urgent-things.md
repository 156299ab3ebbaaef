# Half a summary froze urgent things

**What.** When the later tiers saved too little, the urgent tier stood alone, and new reports on it waited for the whole history.

**Found by** a model acting as a tester, on running networks.

**Cause.** Only a chain with every tier was patched.

**Fix.** A patch is of the tiers that stand. A chain with just one of the later two fetches the rest whatever its size. History is no longer deferred behind a summary of another policy that cannot be had again.

**Test.** `TestTheTiersThatStandArePatched`, `TestTheUrgentTierIsPatchedWhenItStandsAlone`.

**Cost.** A request may now be for a patch of the urgent tier or of the later two. An earlier release declines it, as it declines every patch of another rule.
