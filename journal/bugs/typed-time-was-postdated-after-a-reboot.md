# A typed time was post-dated after a reboot

**What.** A device was off with a report waiting, in a network whose clocks were slow. A time that was typed afterwards got a stamp that began after the truth, by the downtime.

**Found by** a model that tested the clients and connectors on the real programs.

**Cause.** A store measures a date from the reading at which the token came. That is of the steady clock, which counts no downtime, and is set to the date only while nothing waits.

**Fix.** A dated report moves its token's reading on by as much as the steady clock is behind the device's date. A first try added that to the time that the report had waited. A second model found that this blurred its date, so that an all-clear from before a withdrawal stood.

**Test.** `TestATypedTimeIsNotPostdatedByADevicesDowntime`, `TestAWithdrawalAfterDowntimeEndsAnAllClearFromBeforeIt`.

**Cost.** None.
