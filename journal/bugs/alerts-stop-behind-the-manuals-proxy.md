# Alerts stopped behind the manual's proxy

**What.** In a busy network the feed's cursor passed 8 KiB, and nginx refused it.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** Each partition's bookmark was bounded, but the whole was not.

**Fix.** Marks are packed by column, in as few bits as they need. Bookmarks then lose growth until the cursor has at most 7,000 bytes.

**Test.** `TestABusyFeedsCursorFitsAProxy`.

**Cost.** The cursor has a new form, and older ones are still read. A shortened bookmark has more sent again after a failover. A cursor names each store, so a network of many dozens still needs a larger limit in its proxy.
