# Added row marked home only crosses

**Found by** a model acting as tester, on real processes.

**How it showed.** A row added to an export crossed although its `home_only` was true. It also lost its place, and of two added rows that disagreed, the first in sorting won.

**Cause.** Added rows skipped the mark, the location and the check for rivals.

**Fix.** They go through all three.

**Test.** `TestEditsOfExports` in `internal/importer`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
