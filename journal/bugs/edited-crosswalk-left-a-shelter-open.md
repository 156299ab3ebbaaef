# A shelter stayed open after its crosswalk was edited

**What.** A shelter left the list and the crosswalk, or gained a row in the crosswalk. The next shift loaded the list, and the old name stayed settled as open, with no note.

**Found by** a model acting as a tester.

**Cause.** [The fix for other loaders' mappings](another-mapping-ended-a-closure.md) spared every claim on a thing that the mapping could not name, all-clears too.

**Fix.** Only warnings are spared, and the summary counts what is left standing. Other values end in the `gone` value if that is a warning and a source of this network loaded them. Otherwise they are withdrawn, [but for restrictions and numbers](partners-list-lifted-a-restriction.md).

**Test.** In `TestNoMishapDropsAClosure`, "a crosswalk's edit by the next shift leaves no shelter open" and the story after it.

**Cost.** Where two networks load a feed with different crosswalks, each load withdraws the other's all-clears under the names that it lacks. Within one network it can close them.
