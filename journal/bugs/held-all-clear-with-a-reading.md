# An aged all-clear with a reading ended an aged closure

**What.** A device gave a closure and an older all-clear, each with an age and its clock's reading. The all-clear was held back, and ended the closure in no queue.

**Found by** a model that reviewed the rule.

**Cause.** A record does not say whether its reading is a date of sighting, which orders it, or the time of telling, which does not.

**Fix.** The store knows, and already looks at such a report's fact. Where one would supersede the graver with no proof, the one that comes second gets [a wider stamp](widened-note-lost-its-earliest.md). The graver then holds.

**Test.** `api` `TestAnAgedAllClearWithAReadingThatWasHeldBackEndsNoClosure`, in both orders of arrival.

**Cost.** Such a reopening is contested until a report that is provably later.

**Later.** That missed requests that overlap, stamps with no earliest, and the other lane. The widening is gone, and [the record now tells an age from a date](../devices.md#an-age-or-a-date).
