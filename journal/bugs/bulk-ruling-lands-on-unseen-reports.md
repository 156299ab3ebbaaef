# A bulk ruling landed on what its officer had not seen

**What.** A closure that came while the preview was open was ruled open, if the officer then changed a term. An entry that a colleague had ruled on stayed ticked, and was overruled.

**Found by.** A model, which tested running networks in Chromium.

**Cause.** Each change of a term took new marks of what was seen. Nothing compared a ticked entry with its fact.

**Fix.** The dialog keeps each fact's first mark, which the store checks. It leaves out an entry that has left the queue or gained a ruling since it was last shown.

**Test.** `TestNoDecisionLandsOnWhatItsOfficerDidNotSee`.

**Cost.** None.
