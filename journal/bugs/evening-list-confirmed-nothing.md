# The evening's list of the same date confirmed no closure

**What.** Two lists had one date alone. A crew's open between them ended the closure that both had.

**Found by** a model that tested the clients on the real programs.

**Cause.** The second was the same list by its time, but the first one's stamp ended at its arrival.

**Fix.** Another file of that date says a warning again, once the last arrived over a window ago and the day has not ended.

**Test.** `TestWarningsAreSaidAgainAsHoursPass`.

**Cost.** As for lists that have a time of day.
