# A cut made a confirmation a report

**What.** In a cut, one network loaded a list with "open", and the other later loaded the same list's next edition, with the same "open". A closure from the time between was set aside, in no queue. With the link up the second load would only have confirmed the value.

**Found by** a model's seeded test of lists with cuts.

**Cause.** A loader that has not seen a value reports it with weight.

**Fix.** The rule already knows when two networks loaded a feed apart. A clear listing that repeats the other network's edition just before it, if that one is of such an overlap, is replaced and flagged, so the earlier one stands at its own time. A tester found that this also dropped a fresh limit, and the end that a planned closure gives an all-clear, so a listing with either now stays.

**Test.** `fileimport` `TestListsThatAreLoadedInACut`, and the drill's model over random lists with overlaps.

**Cost.** A row whose own time had really moved on is treated alike, for one edition after the other network's. Until the link is back, the loader's own side cannot know, and shows the "open". A partner on an earlier release goes on showing it.
