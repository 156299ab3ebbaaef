# `sync` confirmed what one store held

**Found by.** A model acting as tester, on real processes.

**How it showed.** With two stores of three down, `token revoke` failed and `sync` then exited 0. The other two came back and served the token.

**Cause.** A command published only what the one store that it had asked lacked.

**Fix.** Every command that changes the folder publishes again all that governs the network, and every treaty and vote.

**Test.** `TestSyncSucceedsOnlyOnceAMajorityHasWhatOneStoreShows`.

**Cost.** Each such command sends those documents to every node; not measured. `sync` now fails with no majority, though it still updates the folder.
