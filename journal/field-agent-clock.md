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
| **One boot for the life of the folder** | Chosen for 0.1.0, and since replaced: see below. |

The steady clock must then outlive reboots. It follows the machine's uptime and stands still across a reboot, which the time rules
allow, since they read only "at least this long passed". It would fall ever further behind the date, so it is set again whenever
the outbox is empty, and the token's reading moves with it. That is a step, but never between two readings of one batch.

Reading the code again found one way for it to be so. With two senders, one could empty the outbox while the other still held an
entry and had yet to read `sent_at`. Senders took a lock, and now read the clock with the entries.

`entente report` keeps no folder. It uses the machine's boot id as its boot, and the uptime as its number.

## One boot was wrong

A folder that was restored from a backup, or imaged onto two devices, used numbers that had been used before. The higher number won, so a
restored device's "closed" was superseded by the "open" of its lost self, and was no input at all. No local check can tell a restored disk from a
reboot: the files, the inodes and the machine are the same, and only the boot id differs. So every reboot has to be treated as a restore.

| Option | Why not |
| --- | --- |
| Ask the network for this boot's highest number | There is no index by source, so each reboot would scan every partition. And the device is offline. |
| Give waiting reports new numbers in the new boot | One that the lost self had sent would be saved twice, under two ids. |
| Keep the old boot for a fact that has a report waiting | That is the fault again, for those facts. |
| A new boot, and rely on the stamps | Across a reboot the downtime widens both stamps, so "closed, reboot, open" contests itself. |
| **A new boot, and a withdrawal of the waiting report in its own boot** | Chosen. |

Withdrawing for any later report erased closures, and [now waits for the receipt](agent-judges-nothing.md#ending-a-word-of-another-boot). The withdrawal's number is the waiting report's plus one. The first draft took the folder's next number, and that can be higher than a closure that the
lost self sent, which it would erase. With plus one, the worst is a twin, which is queued.

A new boot is not enough for a clone, because a source's provably later report replaces its earlier one across boots. A clone has to be another
witness. A copied directory has another birth time, and an imaged disk meets other hardware. A clone of a running virtual machine, with the
same addresses, is not noticed. A wrong guess costs little: the device cannot take back its own earlier hazard until the window has passed.

## Dating a broker's messages

A message was dated when the agent wrote it to the outbox. With the outbox locked for 25 s, its earliest time was after the broker had acknowledged
it. Reading the clock in the receive callback is not enough: a stopped process, or a full window, delays that too. The only proof that a
message is young is something that entered the queue before it, so the marker that used to end the backlog is now sent every 5 s.

Using the marker's token alone as the lower bound is sound, but offline it is as old as the outage. So an entry keeps the steady clock, and says how
long it may have waited, which the batch subtracts. Waits are rounded up to 10 s, or every message would need a batch of its own.

## A damaged outbox

bbolt panics on a damaged page, and goes back one commit in silence if its newest root is damaged. A log of our own would lose less, but is a second storage
engine, and bbolt has to stay to read old folders. Instead each value has an envelope with its table, key, commit and checksum, and a damaged file is
searched for envelopes with no knowledge of bbolt's pages. That also finds deleted values. A report that is sent again keeps its id, so that is harmless.

The first test demanded every report that still had a copy anywhere in the damaged file, and failed: a commit that comes before the damage is met may reuse
the free page that held the spare copy. It now demands every report that the damage did not touch.

## The tests can fail

With the check for repeated keys and redeliveries removed, all eight seeds of the kill test and the Mosquitto test fail.
