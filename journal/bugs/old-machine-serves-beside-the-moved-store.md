# The machine that a store had left went on as that store

**Found by** a model acting as tester, on real processes.

**How it showed.** After `node move`, the old machine came back, and made a majority with one peer. A later default read lacked 200 saved closures.

**Cause.** A move keeps the key, and nothing compared a process's own address with the one in force.

**Fix.** A process knows its address from its folder, and gives it with each append, put and comparison. If the address in force is another, peers refuse it and it refuses clients. It first calls that address, and takes it up if it reaches itself: without that, a new name for the same machines would stop the network until each store had restarted.

**Test.** `store` `TestTheMachineThatAStoreHasLeftIsNoReplica`, `TestAStoreGoesOnUnderAnotherNameForItsMachine`.

**Cost.** A store that is moved while it runs serves nothing until it is started at its new address.
