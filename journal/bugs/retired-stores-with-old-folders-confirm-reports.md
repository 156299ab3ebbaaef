# Retired stores with old folders confirmed reports

**Found by** a model acting as a tester, on the real programs.

**How it showed.** Three retired founders were put back to their installation image. They confirmed 100 closures, and the network raised nothing. A machine that had handed over, on the other hand, was paged for once its key was retired.

**Cause.** The network stopped looking for a store that had handed over, and could not speak to a retired key at all.

**Fix.** It calls every former address every 2 s, and shows an emptied machine the documents by which it has left. Stores that are all empty wait 6 s before they declare their loss. A retired machine says whether it serves or holds anything. See [what is left](../rebuilt-sites.md).

**Test.** `TestWipedMachinesWithOldFoldersConfirmNothingWithinTheNetworksReach`, `TestACopyWithDisksDismissesNoStoreOfTheRealNetwork`, `TestAMachineThatHasHandedOverPagesNobodyOnceItsKeyIsRetired`.

**Cost.** A network that has lost every disk takes writes 6 s later. Former addresses are called for good.
