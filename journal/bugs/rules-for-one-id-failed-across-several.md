# Limits, bulletins and places were misjudged across ids

**What.** A limit of 40 t stood in no queue beside 3 t under a proposed id, and a dry run omitted its lifting. An old bulletin under the other id ended a flood. A crew's point shrank the other id's road.

**Found by** a model that tested the released program.

**Cause.** Rivals and previews compared only hazards. An issuer was split by id as soon as one network told it under two. A group took the first id's place.

**Fix.** Rivals and previews ask which value restricts more. Only the id with a withdrawal or a rival value is split, and an echo joins its original. A point gives way to a shape on which it lies.

**Test.** `TestALowerLimitUnderAnotherIDWarns`, `TestAnOldBulletinUnderTheOtherIDEndsNoFlood`, `TestAPointUnderOneIDDoesNotShrinkTheOthersLine`.

**Cost.** More is queued.
