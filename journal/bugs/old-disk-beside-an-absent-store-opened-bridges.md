# An old disk beside an absent store showed closed bridges as open

**Found by** a model that read the promises of release 0.3.0, and then showed it on real processes.

**How it showed.** One store came back on a snapshot while the only other holder was cut off. 50 closures read as open, with no label.

**Cause.** A restarted store counted as soon as the peers in reach had spoken.

**Fix.** Such an answer is `unconfirmed`, and nothing in it is clear. See [the design](../evidence-of-an-old-disk.md).

**Tests.** `store` `TestAnOldDiskBesideAnAbsentStoreGivesNoAllClear` and `TestARollingRestartLeavesEveryAnswerConfirmed`; `sim` `TestAnOldDiskBesideAnAbsentStoreSaysSo`.

**Cost.** With one store of three dead, a restart of another takes away every all-clear until the dead one returns or is replaced.
