# A restore brought back a webhook's old receiver

**What.** Every disk was lost, a webhook was added again with a new URL, and the backup was restored. In one run of two, the old URL was back.

**Cause.** Neither edit names the other, so both stand. They were equally strict, and their random nonces decided.

**Fix.** An edit has its store's time, which decides between edits that are equally strict. It never outranks strictness, since a clock that was reset must not undo a removal.
