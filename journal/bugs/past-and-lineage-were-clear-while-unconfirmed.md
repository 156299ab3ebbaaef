# The past and a lineage were clear while unconfirmed

**What.** Facts and exports with `known_at` were `clear` beside `unconfirmed`. A lineage was clear, and had no label.

**Found by** a model that tested the fix for old disks.

**Cause.** These judge records afresh, and not in the picture that the read had marked.

**Fix.** Their verdicts follow their answer's label, as do those of an evidence bundle. A lineage has `entente:unconfirmed`.

**Test.** `TestNeitherThePastNorALineageIsClearWhileUnconfirmed`.

**Cost.** One optional attribute in a lineage.
