# A retry in a later era made an honest summary false

**What.** A store raised `summary_false` against a partner that had told the truth. The alarm pages, and tells the operator to review all that was decided on that partner's word.

**Found by** seed 740723 of the simulation, at `c9ff1a37`. A model traced it from the alarm's text, since the seed passed in two replays.

**Cause.** A warning that comes again in a later era, with an unknown wait, is timed from its first copy's earliest, carried into the later era. So its entry has an earliest that no record of that era has.
Where a summary cannot be made again exactly, because a block reaches across its cut or its policy is another, the store looks for entries that no record could give. That check took such an entry for an invention.

**Fix.** If a first-hand report has a copy in an earlier era, its entry may start as late as the later copy ends. No closer bound holds under every policy. The records are read for this only when some entry would otherwise be called a lie.

**Test.** `TestARetryInALaterEraIsNoInvention` fails without the fix, with the entry of the alarm. It also shows that the same entry is still a lie if the report was no retry, or if it starts after the retry's end.

**Cost.** Two more readings of a partition's records, before a summary is called false.
