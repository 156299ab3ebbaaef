# A confidence of 1 hid a closure

**What.** It was a known limit. JavaScript writes 1.0 as `1`, which is 1%. Such a closure was not credible, and an older "open" stayed settled in no queue.

**Cause.** The one number has two meanings.

**Fix.** The rule queues the fact, as `unsure-hazard`. Reading `1` as 100 was tried first, and taken back: it is a documented percentage, and would make a 1% all-clear certain.

**Test.** `verdict` `testdata/all-clears.txt`.

**Cost.** One more reason in the rule. The report still weighs 1%.
