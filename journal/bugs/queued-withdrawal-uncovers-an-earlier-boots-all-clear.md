# A queued withdrawal uncovered the all-clear of an earlier boot

**What.** A sensor said `open`, its gateway rebooted, and it said `closed`. It withdrew while the agent was away, and the fact was settled open.

**Found by** a model acting as a tester, on running programs.

**Cause.** The agent forgot the `open` once the closure was provably later. The withdrawal had no earliest time and replaced the closure, so nothing was left that was later.

**Fix.** As in [withdrawal-leaves-a-forgotten-all-clear](withdrawal-leaves-a-forgotten-all-clear.md).

**Test.** `TestAWithdrawalOfAnyAgeUncoversNoAllClearOfAnEarlierBoot`.

**Cost.** As there.
