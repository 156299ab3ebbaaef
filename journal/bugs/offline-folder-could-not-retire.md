# A folder that is kept offline could not retire a drained store

**What.** `node retire --offline` said for good that the store was in use.

**Found by** a model acting as a tester, which followed the docs for a root key on a machine with no network.

**Cause.** Documents went only from the folder to the stores, so it never heard that the map was settled, or that the store had handed over.

**Fix.** `publish --reply` writes what a majority holds, and `sync --from` takes it in as `sync` would. To retire without knowing could have shut out a report's only holder.

**Test.** `TestAFolderKeptOffTheNetworkRetiresADrainedStore`.

**Cost.** The drive makes one more trip.
