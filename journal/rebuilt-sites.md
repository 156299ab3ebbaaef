# A rebuilt site waits to be told what it is

[A takeover](site-numbers.md) was optional, so the default left two sites confirming reports. No option below was measured.

| Option | Outcome |
| --- | --- |
| Take over by default | Not built. A rehearsal that forgot a flag would stop the real network |
| Refuse `node move` without a flag | Not built. The command cannot know whether the disks go along, and most moves are harmless |
| Refuse the restore | Not built. It takes long and does no harm, so it may as well run while the root key is fetched |
| **The loss names the takeover that it waits for** | Chosen. The stores know that their disks are empty, and a network that was rebuilt under an earlier release is not stopped by its upgrade |

I first asked for the word whenever the machines that were left had a majority of some partition. That stopped a network which had only drained two stores of five, so it now takes a majority of the stores.

## Wiped machines with old folders

They hold the very bytes of a network that has lost every disk, and that is promised to go on taking reports. So they cannot wait for an operator. They wait 6 s for the network's call instead.

My first rule let any process that had started with no report take a dismissal. A real network that has not restarted since its founding is such a one, so a copy could have deposed it. Now a machine takes word of a move or a map only if all its replicas are empty.

Two stories are left. Wiped machines that the network cannot reach confirm reports (`TestWipedMachinesOutOfReachConfirmNothing`). Ones that were also provisioned again do so until the first call, or until the page is answered if their keys are not retired.
