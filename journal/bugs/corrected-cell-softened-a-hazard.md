# A cell that was corrected to full replaced a crew's closure

**What.** Monday's row was corrected from open to full, and kept its time. A crew had since found the shelter closed. The fact was settled as full.

**Found by** a model acting as a tester.

**Cause.** A row that turns to a warning is dated by its list, so that no older all-clear answers it. That also made it provably later than the crew.

**Fix.** Unless it is the treaty's gravest hazard, such a report's stamp reaches back to its row's time, so it sets nothing newer aside. The warning of an issuer that is not credible can set nothing aside, and keeps its list's time, or a senior's open from between the two times would outweigh it. It can still outweigh a crew's graver hazard, which is open. A first try gave it no earliest bound: a second model found that a senior's open of ten days before then outweighed it.

**Tried for that** (`corrected-cell-softens-a-hazard`), and not kept:

- The store said whether another witness's hazard was shown, and the report then reached back. The crew's closure stood, if it had come first. But a senior's open from between the two times, coming later, then showed as open (queued) where it had shown as full. That trades a hazard for an all-clear. A stamp ages the open and the closure alike, so no stamp serves both.
- In step 8, a credible hazard held against a lesser one that no credible claim supports. That mended the story, whichever came first. But it changes the verdict of facts that no list touches, and the drill's model with it, and the rule's property tests timed out on a loaded machine before they had shown it sound.

**Test.** In `TestNoMishapDropsAClosure`, "a cell that is corrected to a warning softens no graver one that is newer than its row".

**Cost.** A report since the row's time that disagrees contests such a warning, so the fact is queued until the row's time moves on.

**Since.** Mended for every issuer: the row keeps its own time, with a doubt at its list's. See [a list reports once, and doubts the rest](../lists-and-doubts.md).
