# A recovery hid the stores that it needed

**Found by** a model that tested release 0.3.0 as real processes.

**How it showed.** Two of three stores were replaced after the last backup. After `recover` with a partner's file, `node list` showed only one store that could be rekeyed, and the restore never ended.

**Cause.** A partner's file has credentials and retirements, but no map. `node list` went by the keys that were not retired.

**Fix.** It lists every node in use, with `needs a key` if it has none, and shows a store of a lost map as `in no map`. `recover` names the nodes to start, and those to retire.

**Tests.** `TestARecoveryNamesTheStoresOfItsMapThoughTheirKeysAreRetired`.

**Cost.** None.
