# Yesterday's number beat a fresh one

**What.** A model acting as tester found it. A commander's dated 40 t of 30 hours ago outweighed a fresh 10 t, in no queue.

**Cause.** A dated report's stamp ends at its arrival, so it keeps its weight. `unknown-age` guarded only hazards.

**Fix.** It guards every more cautious value.

**Test.** `verdict` `testdata/numbers.txt`.

**Cost.** With this and the flag for [back-dated reports](older-all-clear-typed-second-ends-a-closure.md), one field storm at 0.01 queued 6.7% of numeric facts, up from 6.2%, and 14.2% of statuses, up from 14.0%.
