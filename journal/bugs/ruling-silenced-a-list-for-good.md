# A ruling for an hour outlasted days of lists

**What.** A list said closed each day, and the bridge stayed open under a ruling of one hour. A pending ruling, or a home-only one, also kept the list from confirming its closure, which an older open then ended.

**Found by** a model that tested the clients on the real programs.

**Cause.** A list left any ruling against it in peace, and only a report can show that a ruling's end has passed.

**Fix.** The store compares the ruling's age with its own time. Past its stated end, the list says its value again. A home-only ruling quiets only a home-only list. A pending one quiets it for an hour: a new report reopens a ruling, so with no such time two networks could seldom agree one on a polled list. In that hour the closure keeps its age, which is still open.

**Tried for that hour** (`pending-ruling-quiets-a-list`). With the hour taken out, the closure was said again and the late open lost. But "a confirmed closure does not reopen a ruling" then failed: the list between the two networks' rulings reopened the first, and the shelter stayed contested. On a polled list both officers would have to rule within one `window`. The importer sees the same state in both stories, so it cannot serve both. The rule would have to let a ruling cover later confirmations of what it named, which changes promise 4, and was not tried.

**Test.** In `TestWhatIsLeftUntouchedOpensNothing`, "a ruling for a time ends although only the list speaks" and "a home-only ruling keeps no closure from the partner"; `TestWarningsAreSaidAgainAsHoursPass`.

**Cost.** A shareable list reopens a home-only ruling against its warning, and a pending one after an hour.

**Since.** No ruling quiets a list now. It covers the confirmations of the report that it names. See [a list reports once, and doubts the rest](../lists-and-doubts.md).
