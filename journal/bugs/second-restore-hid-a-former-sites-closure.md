# A second restore hid a former site's closure

**What.** The network suspected a loss, since its former site had confirmed a closure. The operator ran the same restore again. That added nothing, but ended the suspicion for good, and the bridge was clear.

**Found by** a model acting as a tester, on the real programs.

**Cause.** A restore ended every suspicion, though no backup of the network has what a former machine confirmed.

**Fix.** Only a hand-over or `accept-loss` ends a suspicion about a former machine.

**Test.** `TestAFormerSitesClosureIsSaidToBeMissingAfterARestartOrARetirement`.

**Cost.** An operator who restores a backup that was taken at the former site must also run `accept-loss`, unless that site is still in reach.
