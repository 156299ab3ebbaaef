# Import points of two eras were ordered by their labels

**What.** A status gave a partner's import point in its new era, while 859 of the 11,147 reports saved before that point were still missing.
A point also fell back to the old era.

**Found by** the audit, seed 311 at `a9773a8`. The partner's wall clocks had been set back 17 minutes before its era changed.

**Cause.** Where no crossing proved either of two points later, their labels decided. The new era's labels were the earlier, so the
oldest point over the partitions was taken from one that had already moved on.

**Fix.** The eras' numbers decide. A number starts from the wall clock too, but a founder raises it above that of every era which a live
store is in or has on disk. Showing no point until a crossing orders the two was rejected, on paper: the point would vanish after most power cuts.
