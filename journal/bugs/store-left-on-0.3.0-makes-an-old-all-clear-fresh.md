# A store on the last release served beside upgraded ones

**What.** One store was left on `cfa23309`. Health was OK, and an all-clear of 40 days before that it took was clear at the others.

**Found by** a model that tested upgrades.

**Cause.** Stamps, documents and the rule had changed, but neither the version of calls nor that of a store's directory had.

**Fix.** Both are raised, so the old store is refused, and cannot open an upgraded directory.

**Test.** `TestANodeOfAnotherReleaseIsRefused`, which now tries each released version, and `TestALaterFormatIsRefused`.

**Cost.** None beyond what the changelog already asked: all nodes upgrade together, and do not go back.
