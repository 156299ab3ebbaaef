# Closure loaded as home only never crosses

**Found by** a model acting as tester, on real processes.

**How it showed.** A thing went in a home-only load, and stayed open at the partner's after later shared lists.

**Cause.** That it had gone was said once, shared or not.

**Fix.** The store also judges the fact without its home-only claims, and a shared list ends what stands there.

**Test.** `TestTheNewestListWins` in `internal/importer`: `what went at home goes abroad with the next shared list`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
