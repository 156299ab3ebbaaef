# Retired stores confirmed reports once they were wiped

**Found by** a model acting as tester, on real processes.

**How it showed.** Three founding stores had been replaced and retired. They were erased and booted, and told a device that 100 closures were saved.

**Cause.** An empty store starts from the map in its node's folder, which nothing updated on its machine. Several such stores found each other under the first map, declared a loss, and counted.

**Fix.** A store notes each new map in the file `maps` of its folder, and starts from that too. Making every group of empty stores wait for an operator was rejected: a network that has truly lost all its disks must take writes. Stores that were dead when they were replaced, or whose folders are old copies, can still meet in this way.

**Test.** `store` `TestEmptiedStoresDoNotMeetUnderAMapThatIsPast`.

**Cost.** The unit lets a store write in its folder. One that cannot raises `folder_refuses`.
