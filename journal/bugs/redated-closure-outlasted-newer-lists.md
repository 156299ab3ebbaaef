# A redated closure outlasted a partner's newer lists

**What.** A clerk left a row's time alone. One network loaded it as closed, and the other loaded newer lists with it open. It stayed settled as closed.

**Found by** a model acting as a tester.

**Cause.** The closure was dated by its list and the reopening by its row, so step 4.6 spared the closure as provably later.

**Fix.** A row that ends such a warning is sent with no known age. The warning is then not provably later, and the row ends no other witness's hazard, as it would if it were dated by its list.

**Test.** In `TestNoMishapDropsAClosure`, "a partner's newer list ends a closure that was dated by its list, and no crew's".

**Cost.** Until the row's time moves past the closure's, a more cautious report that is newer than the row can leave the fact contested or queued, where it would have settled it.

**Since.** No row is redated now, and a withdrawal at the list's time ends those that were. See [a list reports once, and doubts the rest](../lists-and-doubts.md).
