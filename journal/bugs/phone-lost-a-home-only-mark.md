# A phone lost a home-only mark

**Found by** a model, as a tester in a browser.

**How it showed.** A crew began a new thing and ticked "Keep from other networks". A report in a second tab wiped that draft, so after a reload it crossed to the partner. A second report on a new home-only thing also crossed, with no name or position.

**Cause.** Each tab wrote its own copy of each list back whole. Nothing remembered that a thing had been kept at home.

**Fix.** A list is changed as it is on the disk, in one transaction. The phone remembers a thing that it made and has never shared, ticks the box for it, and sends its name and place with the first shared report.

**Test.** `TestAHomeOnlyMarkOutlastsAnotherTabAndTheFirstReport`.

**Cost.** None. The phone remembers its last 200 things, and another phone does not know the mark.
