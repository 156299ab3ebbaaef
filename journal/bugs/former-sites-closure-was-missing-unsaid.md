# A former site's closure was missing, and the answer did not say so

**What.** A former site came back before the takeover, or after a move with copied disks and no flag, and confirmed a closure. The network paged, but went on showing the bridge as clear.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The network called each former machine, but asked only whether it served.

**Fix.** The machine now lists the reports that it holds. If the network lacks some that no declared loss explains, it suspects a loss, so nothing is clear and its partners' import points stand. A hand-over ends that and leaves no trace. So does `accept-loss`, if they were an exercise.

**Not built.** Taking the reports unasked [was tried and undone](former-site-confirms-reports-that-never-arrive.md). Standing the former site down without a flag would let a copy depose the real network: a true move with copied disks gives the stores the very bytes of a copy that was taken while the network was off.

**Test.** `TestAClosureThatAFormerSiteConfirmedIsReadOrSaidToBeMissing`.

**Cost.** An exercise on former machines takes away the real network's all-clears until an operator acts. Up to 2 s pass between a former site's confirming a report and the label.
