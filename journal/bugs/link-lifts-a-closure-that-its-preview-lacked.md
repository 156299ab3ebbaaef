# A link lifted a closure that its preview lacked

**What.** An officer previewed a link in a cut, and confirmed it after a closure had crossed. The bridge became clear.

**Found by.** A model, which tested running networks in Chromium.

**Cause.** The store checked nothing when a statement was saved.

**Fix.** A dry run gives `seen`, a digest of the facts that would open and of their inputs. A statement that carries it is refused whole if it would now open anything else, since its pairs can bear on each other. The dialog then shows a new preview, and it warns of a cut.

**Test.** `TestNoDecisionLandsOnWhatItsOfficerDidNotSee`.

**Cost.** A statement with `seen` reads its facts, as a dry run does. One without it is not checked, and `entente same` sends none.
