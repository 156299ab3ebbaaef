# Old rows stepped a full shelter back to open

**What.** Monday's `closed` replaced Thursday's `full`, being graver. Tuesday's `open` was then a new sighting.

**Found by** a model acting as a tester, on running programs.

**Cause.** Only the time of the row that stood was remembered.

**Fix.** A row that takes a later one's place cites that time, and hands it on. Dropping the old warning was weighed, but it may be the correction of a mistyped row.

**Test.** `TestTheNewestListWins`, "old rows do not step back to open".

**Cost.** One more item in such a report's `cites`, and `displaced` in the feed's recall. A shared report does not cite a home-only row's time, and a summary has no cites, so there the time is forgotten.
