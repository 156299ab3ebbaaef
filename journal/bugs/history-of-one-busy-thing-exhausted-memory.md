# Streams of one busy thing took a store past its memory

**What.** Four streams of `/v1/observations?thing=` on a gauge with 300,000 readings took a store of 256 MiB to 640 MiB.

**Found by** a model that tested the released program.

**Cause.** A window on one thing took no turn, as one on all things does, and it held all that a block had of the thing before it cut anything.

**Fix.** A block is taken in parts. A thing's first page is small and waits for nothing. Its later pages take the windows' turns, and have a quarter of the records. Reserving room in the budget was tried first, and still peaked at 323 MiB.

**Test.** `TestAWindowOnABusyThingNeverHoldsAWholeBlock`. No test shows the turns.

**Cost.** Each page goes through the thing's blocks, and a long history has four times as many pages.
