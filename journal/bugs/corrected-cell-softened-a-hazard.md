# A cell that was corrected to full replaced a crew's closure

**What.** Monday's row was corrected from open to full, and kept its time. A crew had since found the shelter closed. The fact was settled as full.

**Found by** a model acting as a tester.

**Cause.** A row that turns to a warning is dated by its list, so that no older all-clear answers it. That also made it provably later than the crew.

**Fix.** Unless it is the treaty's gravest hazard, such a report has no earliest bound. It holds against all that came before it, and sets nothing aside.

**Test.** In `TestNoMishapDropsAClosure`, "a cell that is corrected to a warning softens no graver one that is newer than its row".

**Cost.** Any older report that disagrees contests such a warning, so the fact is queued until the row's time moves on.
