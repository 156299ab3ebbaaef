# An emptied page said that nothing needs a decision

**What.** Page 2 of the queue said so once its entries were settled, while 100 waited on page 1.

**Found by** a model acting as a tester, in Chromium.

**Cause.** An empty page was taken for an empty list.

**Fix.** It gives way to the first page.

**Test.** `TestListsSayWhatIsTrue`.

**Cost.** None.
