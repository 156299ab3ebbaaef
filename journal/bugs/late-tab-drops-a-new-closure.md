# A tab that begins late can drop a backdated closure

**What.** A tab was offline as Follow was pressed, with 1,000 hazards standing. Of five closures that then came with a date ten minutes old, one was listed.

**Found by** a model acting as a tester, in a real browser.

**Cause.** With no cursor of that moment, the tab tells news by its date, and lists at most 200 alerts.

**Fix.** Only in part. A first call that fails now always has the tab catch up, and the page says what it may lack. The rest needs a cursor for an earlier time, which the feed does not give.

**Mended later.** `since` now gives that cursor, from the checkpoints.

**Test.** `TestALateTabCountsBackdatedClosures`.

**Cost.** None.
