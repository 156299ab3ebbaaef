# Two new eras left no import point

**What.** When a partner had two eras in one merge that no crossing related, answers said that nothing had ever been imported.

**Found by** a model, while mending [the case of one](an-import-point-went-null.md).

**Cause.** A partition fell back on the era that it had just left, which others might never have reached.

**Fix.** It keeps the earlier point until all of its store's partitions have been in that era.

**Still open.** A replica that was refilled meanwhile has no earlier point (`refilled-replica-has-no-point`). Each store sees only its own partitions, so stores that hold different ones may still keep different eras.

**Test.** `TestAPointOutlastsTwoUnrelatedErasInOneMerge`.

**Cost.** None.
