# A corrected crosswalk left its number on the wrong thing

**What.** A crosswalk gave an id to the wrong bridge, where a crew had said 5 t. It was corrected, and the wrong bridge stayed settled at the list's 40 t. So did `restricted`, over a closure.

**Found by** a model that tested the day's fixes on the real programs.

**Cause.** [The fix for a crosswalk that lacks a row](crosswalk-that-lost-a-row-lifted-it.md) also kept the value when the crosswalk gave the id another name.

**Fix.** The value is kept only if the crosswalk has no line for the id.

**Left open then** (`number-outlasts-its-crosswalk`). A wrong line that is taken out looks just like a right one that is lost. Whether a withdrawal is safe depends on others' older reports, which a loader may not read. The summary counts the value, and `--replace` ends it. A restriction that the row gains later follows to the wrong thing too, and can end an older closure there.

So it is if a colleague or partner corrects the line, which looks just like a crosswalk with its own name for the right thing. To withdraw there was tried on the real programs. It mended the wrong bridge, but took a right one from restricted and 3 t to an old open and 40 t, in no queue.

**Test.** In `TestWhatIsLeftUntouchedOpensNothing`, "a crosswalk that named the wrong thing is corrected" and the three stories after it.

**Cost.** A crosswalk that moves an id to a wrong name withdraws the value from the right one.

**Since.** Mended: a value whose name no list gives is doubted, and so queued. See [a list reports once, and doubts the rest](../lists-and-doubts.md).
