# An export that was loaded back marked its facts home-only

**What.** Its rows became home-only repeats. The next export with home-only rows had `home_only` true in each, so every edit of it stayed at home, closures too.

**Found by** a model acting as a tester.

**Cause.** Any home-only input marked a row, though it changed nothing.

**Fix.** A list or export does not mark a row whose only home-only claims are such repeats, if it is the same without them. The default export still leaves the repeats out.

**Test.** The story "after a round of edits" in `internal/importer/edit_test.go`.

**Cost.** A list reads the claims of each row that has a home-only input.
