# A date alone outranked a closure across a cut

**What.** One side loaded "closed" as of 09:00, and the other "open" as of that date. After the merge it was open.

**Found by** a model that read the code.

**Cause.** A bulletin with a date alone was named by its noon.

**Fix.** It is named by its midnight, and its statement covers the whole day. Where only rows have times, a warning is named by the day's last second.

**Test.** The two stories of dates in `TestListsThatAreLoadedInACut`.

**Cost.** None.
