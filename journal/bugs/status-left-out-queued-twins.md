# The status left out facts that were queued for a twin

**What.** For some seconds after a start among very many names with capitals, a default `/v1/status` could count fewer queued facts than `/v1/contested` lists, and was not marked stale.

**Found by** a model, reading the docs, which gave it as a limit.

**Cause.** The [fix for a slow status](status-waits-for-every-name.md) stopped waiting for the names in every read, and said so only in a new field that no earlier client reads.

**Fix.** A default read waits, as the queue does. Only one with `stale=true` goes on, and it is then marked `stale`. The console's badge says that it is still counting.

**Test.** `TestOnlyAStaleStatusDoesNotWaitForManyNames`.

**Cost.** After a restart among 500,000 such names, the first default status takes about 10 s again.
