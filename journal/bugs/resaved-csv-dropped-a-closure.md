# A file that a spreadsheet had saved again dropped a closure

**What.** Saving took the seconds from a row's time, so its closure was older than the feed's "open". It also took the zeros from `007`, so the closure landed on a new thing, and the old one could be taken to have gone.

**Found by** a model acting as a tester.

**Cause.** Times and ids were compared exactly.

**Fix.** A row that is no less cautious gets back the seconds that the feed has for that minute. A file is refused if it has a new id that is one of the feed's without its zeros, and lacks that one.

**Test.** In `TestNoMishapDropsAClosure`, "a row that has lost its seconds can close, and not open" and "ids that have lost their zeros are refused".

**Cost.** An import holds the names of the things that are new to the feed.
