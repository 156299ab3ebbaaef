# Feeds that list what is not in force

**Problem.** Every shipped mapping was read against its standard: WZDx 4.2's and Open511 1.0's own specifications, and for item 41 of the
National Bridge Inventory several public copies of its code table. The other feeds have no published standard, so they were held against real files. Four misreadings were found.

| Mapping | It read | The standard says |
| --- | --- | --- |
| WZDx | Any listed zone as closed now | A feed has planned zones, and should keep a finished one for an hour or more. In a real feed of Colorado's, 30 of 87 had not begun |
| Open511 | The same | `ACTIVE` covers planned events, and an `ARCHIVED` one keeps its roads' states |
| Open511 | Two roads as the text `CLOSED, CLOSED`, which is no hazard | Each road, and often each direction, has its own state |
| Bridges | Code B as open | It should be posted for load, and lacks only the signs |

**Several roads.** One fact for each road has no id to be named by. Letting the treaty choose among the items would make a dry run differ from a load.
So `values` may be a list in order of caution, and a test holds the shipped order to the example treaty's.

**Which clock?** The first plan was to judge a period at the list's time. But a feed that has not changed for days may keep its time, and a zone that has begun since would never close.
Judging at the import's time alone lets the clock end a closure. So a row is in force if it may be so at any moment between the two. A file may give its time after its rows, so
rows whose end has passed wait for it in memory. Reading the file twice was rejected, as a pipe cannot be.

**An end that has only passed** is an estimate: all 87 of Colorado's ends were unverified. It is read as a blank, so it starts no closure and ends none. A cancellation, or a verified end, is the feed's own word, and withdraws.

**Times with no offset** may be in any zone. Open511 says that they are in the event's, which need not be the mapping's, and DriveBC's sample gives them in UTC.
A closure therefore shows up to a day early and late. Daily hours and exceptions are not read: a nightly closure shows all day, which is the cautious side. A date that only an exception adds, outside the schedule's range, is missed.
