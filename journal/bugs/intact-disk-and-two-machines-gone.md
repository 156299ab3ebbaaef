# With two machines of three gone, the manual led to wiping the third

**What.** An operator drained the two offline, as the manual said. `restore` gave only "cannot reach a majority", and worked once the intact disk was emptied.

**Found by** a model acting as a tester, on the real programs.

**Cause.** While an earlier store has its disk, the others may only be down, and a restore rightly skips no move for them. Neither the error nor the manual gave the way that keeps the disk.

**Fix.** Both now say to give the lost stores other machines with `node move`, which loses nothing that the intact disk has. Draining alone still does not do.

**Test.** `TestAnIntactDiskIsKeptWhenTheOtherMachinesAreGone`.

**Cost.** The lost stores must run somewhere until the move has ended.
