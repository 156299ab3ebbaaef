# A restarted device's all-clear stood abroad after its closure was kept at home

**What.** A device with no time token said open, restarted, and said closed, citing a home-only report. The partner showed the bridge settled open.

**Found by** a model acting as a tester, on real processes.

**Cause.** A store withdrew only an all-clear that the kept report replaced, and nothing orders such a device's boots.

**Fix.** While the kept report is in sight, the store also withdraws its witness's all-clears whose stamps end no later. One that ends later stands abroad, as a true reopening must.

**Test.** `api` `TestARestartedDevicesKeptClosureTakesBackItsAllClearAbroad`.

**Cost.** An older closure that comes late withdraws a newer all-clear, at home too, until the device reports again. More withdrawals also meet [`stores-withdrawal-hides-a-late-report`](stores-withdrawal-ended-a-closure.md): in 100,000 seeds, 78 checks showed it where 69 had, and no other failed.

**Since undone.** The withdrawal for a kept closure [was removed](store-spoke-in-a-sources-name.md), with its tests.
