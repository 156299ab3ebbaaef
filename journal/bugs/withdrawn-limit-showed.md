# A limit showed after its bulletin was withdrawn

**Found by** a model acting as tester, on real processes.

**How it showed.** A survey said 3 t, a notice said 40 t, and the notice was withdrawn. Both networks showed 40 t, in the queue.

**Cause.** [An earlier fix](old-withdrawal-ended-a-newer-limit.md) set the withdrawal aside whole, to guard the survey. So it no longer ended the notice, which then replaced the survey.

**Fix.** A withdrawal that step 4.2 sets aside for a restriction or limit still ends those of its own series. The numbers that are left are compared anew.

**Test.** `TestAWithdrawalThatIsSetAsideStillEndsItsOwnSeries`.

**Cost.** The other series' value shows, in the queue, even if it is less cautious than the withdrawn one. A withdrawal that is set aside for a warning still ends nothing.
