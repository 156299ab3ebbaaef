# What stays open about rollbacks and moves

A model wrote a test for each of these, and weighed a remedy by reading the code. Only one remedy was built.

| Known issue | The two histories | Why no remedy was taken |
| --- | --- | --- |
| `unlabelled-rollback`, to a fresh disk | Two stores start for the first time, and the third is away. One had run with the third and was put back; or neither had run | Labelling both would show nothing as clear in a new network until its last store is installed |
| `unlabelled-rollback`, with a new map | None: the stores could tell that the absent one has not handed over | Built, and not kept. Each replica remembered whom it had waited for, and stayed unconfirmed until that store had handed over. The bridge was still clear, since a read that meets every present replica of a settled map has no doubt. The barrier's comparison must also carry that wait, and a replica's notes must keep it. That is the remedy that is left to try |
| `slow-clock-reopens-a-loss` | A peer remembers more doubts than a disk has. They were its predecessor's; or it has been put back to before them | Only the clock orders two disks of one store. Ignoring the memory would hide the rollback |
| `moved-founder-is-passed-over` | A folder has a move, and no word that a store has run. None has; or the folder was never synced, and the site is being rebuilt | Provisioning [hid a lost site](bugs/init-container-hides-a-lost-site.md) |
| `unsaid-empty-move-waits` | See [the bug](bugs/move-onto-an-empty-disk-needed-accept-loss.md) | Only the operator knows |
| `unsaved-report-is-suspected` | A partner returns an earlier release's report that no store has. It crossed unsaved; or it was saved, and the disks were rolled back | A suspicion is already the least that tells the truth |
| `copys-token-is-suspected` | A device has a token that no store recalls. A copy at the same addresses signed it; or the network did, and was rolled back under slow clocks | The same |
