# A whole showed a part's claims in place of its own

**What.** While a segment was closed, a ruling on its road could not be withdrawn, and later made the road clear. A home-only closure of a segment left the road clear abroad, in no queue at home.

**Found by** a model, as a tester of real processes at `ef412895`.

**Cause.** The part's claims were laid in place of the whole's. Rulings are planned from the inputs that are shown, and the value abroad was taken from those that were left without the home-only ones.

**Fix.** The whole's own inputs follow the part's, which are flagged `borrowed`. They keep their place in the queue. A decision takes no borrowed ruling for its author's own. A preview of a link also compares the id's own verdict. The value abroad comes from the group as a partner has it.

**Test.** `TestAWholeKeepsItsOwnInputsBesideAPartsHazard`, `TestAPartsHazardHidesNoEntryOfItsWhole`, `TestAPreviewListsWhatALinkOpensBeneathAPartsHazard` and `TestAHomeOnlyClosureOfAPartIsWithheldOnItsWhole`.

**Cost.** A whole beside a closed part has more inputs, and may be queued for its own.
