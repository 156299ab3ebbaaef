# A restricted kind leaked if the treaty spelt it otherwise

**What.** A treaty listed as optional a kind with a Greek final sigma or a German sharp s. A member then restricted it to nobody, and all its stored reports of it crossed.

**Found by** a model that tested the released program.

**Cause.** The lane had the treaty's spelling, and the rule the folded one. The test of access looked the rule up by the lane's exact name, and found none.

**Fix.** A lane's kind is compared with rules, declines and skipped streams in any spelling.

**Test.** `TestALaneIsWithheldAndDeclinedInAnySpelling`.

**Cost.** None.
