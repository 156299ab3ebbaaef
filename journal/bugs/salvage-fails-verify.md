# A good salvage file failed `verify`

**Found by** a model acting as a tester.

**Cause.** It was labelled as a backup, and one stopped store can sign no inventory of its network.

**Fix.** Its signed label says what it is. `verify` checks its seals and its maker's signature.

**Test.** `TestSalvageGoesOnPastASectorThatCannotBeRead`.

**Cost.** None.
