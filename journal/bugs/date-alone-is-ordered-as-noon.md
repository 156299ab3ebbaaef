# A date alone was ordered as noon

**What.** A closure as of a date was dropped as late after a list of 15:00 that day, and an `open` as of the date ended a closure of 09:00.

**Found by** a model acting as a tester, on running programs.

**Cause.** Two stated times were always compared exactly.

**Fix.** A list cites that it has a date alone, and is unordered beside that day's hours. Rows and earlier releases' claims have no such mark, so there exactly noon counts as a date, if the mapping allows dates.

**Test.** `TestTheNewestListWins`, "a date alone is neither before nor after that day's hours". The story after it has rows.

**Cost.** ` day` in the cite of a list. Once a feed has a list with a date alone, one with an hour of that day fails if it lifts a warning; `--as-of now` loads it. The bulletin is still named by noon, which orders two lists that were loaded on either side of a cut.
