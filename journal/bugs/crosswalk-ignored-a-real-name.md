# A mapping's crosswalk ignored a real name

**What.** A row for `bridge/Nan` or `bridge/ND` was dropped, so a closure went under another id, and the import succeeded.

**Found by** a model that tested the importer's fixes before their release.

**Cause.** Words for none were matched in any letter case, after a kind too, and their rows were passed over.

**Fix.** After a kind, the spellings that are usually names are taken. Any other such word there is refused, as it may be either.

**Test.** `TestAMappingsCrosswalkKeepsANameThatLooksLikeNone`, `TestAMappingsCrosswalkGivesNoNameThatIsNone`.

**Cost.** A thing that really is `bridge/NA` needs `entente same add`. A `bridge/ND` that means "no data" is taken for a name.
