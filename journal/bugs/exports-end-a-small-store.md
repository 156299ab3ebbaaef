# Several exports at once end a small store

**Found by** the check of the ceiling run. Ninety partitions were being exported from a hundred stores of 4 GiB, which
held up to 2.7 GiB each. At least two were killed for memory within about a minute.

**Cause.** One export's memory was bounded, by a window of 600,000 records, but the number of windows was not.

**Fix.** A store opens one window on all things at a time, or up to three if it has the cores
(`TestManyExportsOpenFewWindows`).
