# An old tick overruled a colleague

**What.** A ticked entry was ruled closed by a colleague, and came back ticked when a report reopened it. The bulk ruling then opened it.

**Found by** a model that tried the console.

**Cause.** A tick took on the entry's present number of inputs, by which the dialog tells that it has been ruled on.

**Fix.** A tick keeps the number that it was made with.

**Test.** `TestNoDecisionLandsOnWhatItsOfficerDidNotSee`.

**Cost.** An entry with an older ruling is also left out if it gains a report after the tick.
