# A passing machine id lost the broker's queue

**What.** A board with a stateless root rebooted. The agent called its own folder a copy, and left its session at the broker. A closure that was queued there never came.

**Found by** a model that read machine-id(5), and showed it with a real Mosquitto and a simulated reboot.

**Cause.** Every kind of identifier had to agree, and such a system makes up its machine id at each boot.

**Fix.** The surest kinds that both have decide: the board's serial number, then the firmware's id with the cards, then the machine id. A serial number alone would not do: only root can read a PC's.

The firmware's id does not outweigh the cards, since makers leave one id in many machines, and two devices under one witness can end each other's closures.

**Test.** `field` `TestAMachineIsKnownByItsSurestIdentifiers`.

**Cost.** A clone that has the original's firmware id and cards is no longer told by its machine id.
