# Only a fact's first plan was sent

**What.** A road that a crew found open between two nights' closures was clear during the second. The one report also took in a home-only edition's earlier start, and carried it to the partner.

**Found by** a model, as tester, on the real program.

**Cause.** A fact had one listing for its plans, with the earliest start of any.

**Fix.** Each start has a boot to itself, and home-only ones have their own series of boots. No report merges two starts. A row that is in force sends its later starts too.

**Test.** `TestEveryStartOfAPlanIsSent` and `TestAPlanIsSharedOrNotAsItsOwnListIs`.

**Cost.** An import asks for each boot that its feed has ever used, and two more: a thing with 30 nights takes 32 calls where there was one.
