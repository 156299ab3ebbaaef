# A closure from a device that restarts its numbering can still be lost

**What.** A device with a fixed `boot` says "open" as number 900, restarts, and says "closed" as number 1. In three stories its bridge stays clear.

**Found by** a model that tested the released programs from outside.

**Cause.** Each story has [a harmless twin](../devices.md#what-no-rule-can-tell) with the same bytes.

**Tried.** For the quick restart, I took away the slack of 10 s wherever a warning is followed by a value that is none. The model of devices then failed at seed 1450:
a device that keeps every rule said "closed", and "open" half a second later, and was contested because its first request was slow. That breaks the promise that such a device is never queued, so I took it out.
To queue the second story would queue every reopening under one token, and to queue the third would let any retry undo a ruling.

**Not tried.** Boot names that a store issues would part all three, but would refuse every program that names its own.

**Test.** `TestAClosureJustAfterItsDeviceRestartedItsNumbering` shows it.
