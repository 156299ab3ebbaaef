# Names that had fallen silent stopped all writes

**What.** Hubs in two networks made 150,000 long names within minutes, each side within its share. Stores of 256 MiB then refused every write and import, for five minutes or for as long as anyone read.

**Found by** a model acting as a tester.

**Cause.** A name is freed by the second sweep after its last use, and only the making of a name or a slow timer began one. A store that refuses work makes no names. Reads also brought names back between two sweeps.

**Fix.** While work is refused and names take a real part of the heap, the store sweeps twice under one lock. It rests longer after each try that has not helped, up to 30 s.

**Test.** `TestSilentNamesAreFreedWhileWorkIsRefused`.

**Cost.** Reads that need a name wait for those two collections.
