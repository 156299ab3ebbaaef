# An old token declared a rollback after its witnesses had been refilled

**Found by** a model, before release 0.3.0, which listed it as a known issue.

**How it showed.** One store was refilled from an old disk, and later another from an empty one. A token from before both stopped all default reads.

**Cause.** A refill brought the reports of a time, and not the memory of it. A drained store also withheld its memory beside a silent replica, or one that had ever had a bad disk.

**Fix.** A store inherits the stretches of its peers once it has caught up with them all. A drained store counts only the doubts since it last saw its peers whole, and waits for a silent one if it alone recalls something. See [the design](../evidence-of-an-old-disk.md).

**Tests.** `store` `TestATokenShowsNoRollbackOnceItsWitnessesHaveBeenRefilledInTurn` and `TestADrainedWitnessIsHeardBesideAReplicaThatOnceHadANewDiskOrIsSilent`.

**Cost.** A peer's stretches come with a comparison every 2 s.
