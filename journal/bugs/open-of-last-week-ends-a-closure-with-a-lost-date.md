# Open of last week ends a closure with a lost date

**What.** If a sensor loses its date, its own stored all-clear of over a week ago can end its closure.

**Found by** a model acting as a tester, on the real programs.

**Cause.** Both dates lie over a week behind their arrival, so the rule takes them to be of one calendar.

**Fix.** A calendar ends each time that the distance between a date and its arrival doubles: at one week, two, four and so on. Calendars of a week each were rejected, since the backlog of a sensor with a wrong date would often cross one's end and be queued.

**Test.** `TestALostDateDoesNotOrderAReportThatWasStoredLongAgo` in `internal/model/verdict/lostdate_test.go`.

**Cost.** A backlog that spans the end of a calendar can queue its fact. A clock that falls back by less than the age of the stored report can still look like a backlog.
