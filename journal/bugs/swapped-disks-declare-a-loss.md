# Two swapped disks declared a loss

**Found by** a model acting as tester, on real processes.

**How it showed.** Two disks spent 4 s in each other's machines. Once they were back, whole, default reads got a 503.

**Cause.** A directory named its network, and not its store. Each store took the other's for its own, rolled back.

**Fix.** The directory notes its store, and any other refuses it unchanged. One from an earlier release gets the name at its first start.

**Test.** `store` `TestAnotherStoresDirectoryIsRefused`.

**Cost.** None.
