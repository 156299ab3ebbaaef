# A sync at a lone former machine said that it had failed

**Found by** a model acting as a tester, on the real programs.

**How it showed.** The machine handed over, but `sync --url` exited 1.

**Cause.** A revocation needs a majority first, and a machine that has heard of its move can gather none.

**Fix.** It waits for those documents to come from the network as it hands over.

**Test.** `TestASyncAtALoneFormerMachineSucceeds`.

**Cost.** If a map or a move is taken and still no majority answers, the refusal comes 3 s later.
