# An untouched row took its loader's weight

**What.** A commander edited 20 t to 40, and a crew then said 5. She loaded a copy with that row untouched, and the fact was 20 t, though queued.

**Found by** a model that tested the importer on the real programs.

**Cause.** When [edits came to date from their export](../edits-date-from-their-export.md), every row that might have been put back became the loader's own report.

**Fix.** The two earlier guards are back. The row only withdraws the edit if it is no warning and the edit has been contradicted, or if its token orders nothing and it shows a newer report.

**Test.** `TestNoSheetHidesAStricterLimit`, "an untouched row" and "a row from after the edit".

**Cost.** A limit that was truly typed back, after another witness has given one stricter than the edit, takes a fresh export. At first the guard also [eased a fact](row-put-back-eased-its-fact.md).

**The guards were not enough.** If the crew's 5 t was home-only or had not crossed, the row still took its loader's weight. They are gone: [such a row is now only a doubt](../edits-and-doubts.md).
