# The field agent's boot and clock

## The problem

A source's report replaces its earlier one only by a higher number in the same boot, or by being provably later. A device that
is offline has no fresh time token to prove anything with. If each process or each reboot were a new boot, a crew that reported
"closed", rebooted, and reported "open" would contest itself.

## Options

These were reasoned through, not measured.

| Option | Why not |
| --- | --- |
| A boot for each process | Every `field report` command would be a new boot. |
| A boot for each boot of the machine | The same fault, at each reboot while offline. |
| A new boot only when the outbox is empty | The first report after it starts at the old token, which overlaps the last report's stamp. |
| **One boot for the life of the folder** | Chosen. |

The steady clock must then outlive reboots. It follows the machine's uptime and stands still across a reboot, which the time rules
allow, since they read only "at least this long passed". It would fall ever further behind the date, so it is set again whenever
the outbox is empty, and the token's reading moves with it. That is a step, but never between two readings of one batch.

Reading the code again found one way for it to be so. With two senders, one could empty the outbox while the other still held an
entry and had yet to read `sent_at`. Senders now take a lock.

`entente report` keeps no folder. It uses the machine's boot id as its boot, and the uptime as its number.

## The tests can fail

With the check for repeated keys and redeliveries removed, all eight seeds of the kill test and the Mosquitto test fail.
