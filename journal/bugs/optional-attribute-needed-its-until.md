# An optional attribute needed its until column

**What.** A CSV file with neither an optional attribute's column nor its `until` was refused.

**Found by** a model that tested the importer's fixes before their release.

**Cause.** Each `until` had become required.

**Fix.** It is required only beside its attribute's column.

**Test.** `TestNoRowOrColumnIsLostInSilence`.

**Cost.** None.
