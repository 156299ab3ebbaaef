# Unfinished requests with no token locked a store

**What.** 600 heads of a POST whose body never came kept a crew out for good, at a store with 1,024 files.

**Found by** a model acting as a tester, on stores with `--memory 256MiB`.

**Cause.** After the 401 the server waited for the body with no deadline, and the connection counted as at work, so each newcomer was cut.

**Fix.** Every wait on a client, on any route, has a bound and counts as idle.

**Test.** `TestUnfinishedRequestsKeepNobodyOut`.

**Cost.** A few more locks for each request; not measured.
