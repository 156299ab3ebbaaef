# Two envoys fetched the same revocations

**What.** In about one run of 25, 1,500 revocations took 1.1 MB of a 200 kbit/s link instead of 0.6, and a closure waited 45 s instead of 26.

**Found by** CI, in `TestManyRevocationsHoldUpNoClosureOnAThinLink`. A model traced it by logging each turn of each exchange.

**Cause.** An exchange went on while its batch held anything new, and stopped when it held nothing new. Two envoys could fall half a batch apart, so each found half of every batch new and neither stopped.
The same rule stopped the first envoy when the partner's push had overtaken its batch, which left the rest to stores that wait 10 s between tries.

**Fix.** When part of a batch has come by another way during the call, the first envoy goes on and the others stop. The test and its limit of 1,070 kB are unchanged.

| | Runs | Most kB | Its wait |
| --- | --- | --- | --- |
| Before | 84 | 1,161 | about 45 s |
| The others stop | 396 | 1,044 | 77 s |
| And the first goes on | 400 | 826 | 35 s |

**Test.** That one, and `TestTheFirstEnvoyGoesOnWhenItsBatchIsOvertaken`.

**Cost.** If the first envoy is down, the other two can both stop. What is left then waits for a store that needs it, or for the next check. A model acting as a tester timed that on real processes: behind 1,500 revocations on 1 Mbit/s, a closure waited 32 s, against 20 before.
