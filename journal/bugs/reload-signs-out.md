# A reload showed the sign-in form

**What.** After a reload, the console asked for a token and said "The store did not answer." The tab still had its token, but followed no alerts until someone reloaded it again.

**Found by** `TestATabFollowsHazardsThroughAMergeAReloadAndADeadStore`, in one full run of CI, before it had killed any store.

**Cause.** Every read of the page is tried again, and moves to another store, except the first, which asks whose token this is. Any failure of that one was treated as a refusal.
The other stores were also recalled only after it had passed.

**Why that call failed in CI is not known.** The log was lost, and would not have had the browser's reason. A test that fails now lists those.

| Guess | Trial, before the fix |
| --- | --- |
| Load, or the last page's open calls, used up the 15 s | 28 runs on three busy cores passed, and the call took 125 ms at most. 379 reloads in a row passed |
| Chromium saw the machine's addresses change | With a new address every 2 s, 8 requests in 14 runs failed with `ERR_NETWORK_CHANGED`, but never this one. Nor did it in 194 reloads with one every 0.7 s, or when an address came while its answer was held up |
| A dead store in the list | Ruled out by reading: the first call goes to the store that has just served the page |

**Fix.** The page tries each second until a store accepts or refuses the token, and meanwhile says why and offers to sign out. It knows from its first call the stores that the tab knew before.
A fixed number of tries was not built, since a wall display must outlast a restart of any length.

**Tests.** `TestAFailedFirstCallSignsNobodyOut` and `TestATabMovesOnFromAStoreThatDiesAsItReloads`. Without the fix, each ends on the sign-in form.
