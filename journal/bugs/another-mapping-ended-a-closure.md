# Another loader's mapping ended closures that it could not read

**What.** A partner loaded the same snapshot with a mapping that read only the beds, or that lacked a crosswalk. That withdrew or opened closures in both networks, and made the fuller loader's list late.

**Found by** a model acting as a tester.

**Cause.** Every fact of the feed with no row had gone, and a whole snapshot spoke for all facts.

**Fix.** A list leaves alone the columns and warnings that its mapping could not have reported. A whole list cites a digest of its mapping's scope, and makes late only those with the same.

**Test.** In `TestNoMishapDropsAClosure`, "a mapping that reads fewer columns ends no closure, and makes no list late" and the story after it.

**Cost.** A list that is older than one of another scope takes only its more cautious values. The values of a column that a mapping drops stand until a list is loaded with `--replace`.
