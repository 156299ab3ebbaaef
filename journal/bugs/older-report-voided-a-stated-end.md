# An older report voided a stated end

**What.** A crew followed "open" with a less confident "open until 14:00". The road was clear for ten hours past that.

**Found by** a model that tested the released programs from outside.

**Cause.** A fact took the last deadline of all that supported it.

**Fix.** A stated end of a credible class bounds the due time of a value that is no warning, until a provably later report renews it.

**Test.** `TestAStatedEndStandsUntilAProvablyLaterReportRenewsIt`.

**Cost.** Two more passes over the supporters of a fact that has a stated end.
