# A blank cell that was loaded in a cut lifted the other side's closure

**What.** One network loaded an edition that closed a bridge. The other, cut off, loaded a later one whose cell was blank or `unknown`. After the merge a day-old "open" was clear.

**Found by** a model that tested the released programs from outside.

**Cause.** Only the importer kept a hazard beside a blank, by what its own network held.

**Fix.** The bulletin's name says that its cell had no reading, and [the rule decides](../what-a-list-had.md). A blank now leaves a restriction or limit standing too.

**Test.** `TestListsThatAreLoadedInACut`, `TestAHistoryWithACutEndsNoLessCautiousThanWithout`.

**Cost.** Version 6 of the rule. A number of an attribute with no `hazard_at` is no longer withdrawn by a blank. A partner on an earlier release still shows what it did, and its own blanks carry no mark.
