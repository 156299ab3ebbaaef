# The status waited for every name to be read

**What.** After a restart among 500,000 names with capitals, `/v1/status` took over 10 s, with `stale=true` too.

**Found by** a model acting as a tester.

**Cause.** It had begun to count the facts that are queued for a twin, and so waited for the whole directory of names.

**Fix.** It stops waiting when the directory is pages behind, counts the twins that are known, and says `twins_unread`.

**Test.** `TestOnlyAStaleStatusDoesNotWaitForManyNames`. Only a stale read [does so now](status-left-out-queued-twins.md).

**Cost.** A new field of the status.
