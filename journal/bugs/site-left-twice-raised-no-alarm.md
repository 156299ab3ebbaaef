# A site that was left by a move, and then by a drain, raised no alarm

**What.** Three stores were moved, and later replaced. Their first machines came back and confirmed a closure, with no alarm in the network.

**Found by** a model acting as a tester, and shown again on the real programs.

**Cause.** Only a store itself looked at its earlier addresses, and others looked only at a drained store's last.

**Fix.** The stores that look for drained ones look at their earlier addresses too. Such a machine also no longer says that its store has handed over, which only the last can know.

**Test.** `TestASiteThatWasLeftByAMoveIsPagedAfterADrainToo`, `TestAMachineThatAStoreHasLeftDoesNotSayThatItIsDrained`.

**Cost.** One call to each such address every 20 s. A machine that has handed over, and is left running until its key is retired, raises `former_store_serves` though it serves nothing.
That was reproduced with `node move`, `node rekey` and `node retire`, and is kept: nobody can ask a retired key what it has heard, and to remember an earlier answer would hide a disk that has since been put back.
