# A layer lost its filter, or stopped at an empty page

**What.** A filter with a bare `%` became `1=1`, and another county's row opened a road. A page that a spatial filter had emptied failed every poll.

**Found by** a model, as tester, on the real program.

**Cause.** Go's `URL.Query` drops malformed pairs in silence. Paging advanced by the rows that came, though ArcGIS filters a page after cutting it.

**Fix.** Such an address is refused. A filtered layer is paged by its page's size, and its count of rows is then checked. A layer that changes between pages no longer loses the rows that were read.

**Test.** `TestAFilteredLayerIsReadPastItsEmptyPages` and `TestNoRowIsMissedBetweenTwoPages`.

**Cost.** One more call for a filtered layer of several pages.
