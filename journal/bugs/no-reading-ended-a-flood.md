# No reading ended a flood

**What.** A gauge at 180 cm failed, and its agency's list gave -999999, which the mapping named as blank. The fact became unknown: no hazard, and in no queue. An empty cell did the same.

**Cause.** In a snapshot every blank was a withdrawal. A mark also had to be spelt as in the mapping, so -9999.0 was a reading.

**Fix.** There is no one place, since only the mapping knows a feed's marks and only the treaty knows a range. The mapping matches a number in any spelling. A list's blank, or a value that the treaty cannot read,
leaves the feed's hazard standing. A message's blank was already left out. What reaches a store as a number out of range is queued by the rule, and now for a sensor of any class, where it took a credible one.

**Rejected.** Having a store save a misfit as a doubt: the record would not say what its sender did, and a later treaty may read it. Having the rule let no misfit replace a hazard: a store drops superseded reports without reading the treaty.

**Test.** `TestNoReadingEndsNoHazard`, `TestANumberThatMeansBlankDoesSoInAnySpelling`, and the last case in `internal/verdict/testdata/numbers.txt`.

**Cost.** A full shelter whose beds go blank shows none free until a number comes, or its row goes. Anyone's unreadable depth or count of beds is queued, if it is all that the fact has.

**A second kind.** A word that the treaty lists as neither hazard nor clear, such as `unknown`, fits its attribute, so a source that sent it through the API ended its own closure in no queue. So did a misspelling from a source that is not credible.
Both are now queued. A list's `unknown` is not: road-work feeds give it in many rows, and the importer already leaves the hazard standing. A row of a summary marks its listings for that.
