# A sensor that lost its date lost its closure

**What.** A sensor said "closed" with its clock reset to 2000, and then sent a stored "open" of two hours before. The road was clear.

**Found by** a model acting as tester, on the real programs.

**Cause.** The rule ordered any two dated reports of one boot by their dates, though one of them came from a clock that had lost its date.

**Fix.** Dates that are over a week before their reports' arrival order only each other, and so do those that are over a week ahead. Between those and true dates, an all-clear needs proof. So a sensor whose date is always wrong can still end its own closure.

**Test.** `verdict` `TestALostDateOrdersNoReportThatHasATrueOne`.

**Cost.** A backlog of over a week can leave an old closure queued until the sensor's next report. A clock that falls back by less than a week still looks like a backlog in order, which has the very same bytes.
