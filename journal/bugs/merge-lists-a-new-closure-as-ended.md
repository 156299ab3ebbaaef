# A merge listed a new closure as a hazard that had ended

**What.** A closure that was made as its link failed, and came after another partner's merge had ended, was listed in that merge as going from closed to unknown.

**Found by** a model that tested the released program.

**Cause.** Records that might have come before the cut were not limited to those that had come by the merge's end.

**Fix.** They are.

**Test.** `TestAMergeEndsNoHazardThatCameAfterIt`.

**Cost.** No format changed, and nothing is refused that was answered. Its speed was not measured.
