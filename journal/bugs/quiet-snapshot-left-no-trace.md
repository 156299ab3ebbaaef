# A snapshot that changed nothing let an older one in

**How it showed.** Monday's and Wednesday's lists both have a road closed, and Tuesday's lacks it. Loaded in the order Monday,
Wednesday, Tuesday, they left the road open, in no queue.

**Cause.** Lateness was judged from the feed's reports, and Wednesday's list made none.

**Fix.** A majority of the feed's stores note the time of each source's newest snapshot, outside the record. The others were weighed on paper:

| Option | Why not |
| --- | --- |
| A marker report, or one row restated, at each load | Loading a list again must add nothing, and the marker would be a fact in every partner's picture. |
| A signed document | Those are kept for ever, within a budget. A poll every minute would spend it. |
| A file on the importing machine | The next shift has another machine, and against a rebuilt network the file would turn good lists away. |

The note does not reach partners, and does not follow a feed to other stores under a new map until its next load.

That gave false all-clears, so the first option has since been taken, in a form that adds no fact: see [the newest list wins](../newest-list-wins.md).
