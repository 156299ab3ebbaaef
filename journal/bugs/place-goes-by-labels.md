# A thing's place went by two networks' clocks

**What.** With the partner's clock 40 minutes ahead, its older location beat a newer one at home.

**Found by** a model, reading the docs.

**Cause.** Locations were ordered by the labels of their stamps.

**Fix.** Each network's labels are corrected by the skew that its last crossing shows, and places are chosen again when a skew changes. One skew for a network keeps its own order, on which its summaries rest. Ordering by proof was considered: it is partial, and needs each location's era in runs and summaries. [Each era has its own skew now](new-skew-moves-a-thing-back.md).

**Test.** `TestAPlaceWhereLabelsMislead`, `TestSkews`.

**Cost.** When a skew moves by 10 s, each partition passes over its keys and chooses every place again.
