# A proxy's 413 threw a closure out of the outbox

**What.** A closure of 90 KB was refused for good, though no store had seen it.

**Found by** a model acting as a tester, on running programs.

**Cause.** Any 413 was final.

**Fix.** Only a store's is.

**Test.** `TestABacklogFitsThroughAProxy`.

**Cost.** A report that never fits is tried for ever, and shows as trouble.
