# The same list contested a later reopening

**What.** A closure's start had no offset. Loading its list again, as of the same time, contested a crew's later reopening.

**Found by** a model that tested the importer's fixes before their release.

**Cause.** The start was taken in the last of all zones, but no later than the load, so each load confirmed it anew.

**Fix.** Once a list has told of a start, its later loads go by the mapping's zone.

**Test.** `TestTheSameListContestsNoLaterReopening`.

**Cost.** None. A list's first load still allows for any zone.
