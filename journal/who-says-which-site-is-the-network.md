# Stores do not guess that they are the network

Two stories lost confirmed reports, because machines that the network had left took themselves for it.

## Emptied stores wait for a claim

Wiped former machines with old folders hold the bytes of a network that has lost its disks. [The first design](rebuilt-sites.md) let both confirm reports after 6 s.
All eight seeds of `TestStoresThatHaveLostMostDisksConfirmNothingUntilTheyAreTold` did so, with all disks emptied or all but one. It now leaves one intact only among three stores, for the reason below.

| What lets them go on | Outcome |
| --- | --- |
| A takeover, as for a rebuilt site | Not built. One that was signed before the start is in the old folder too. A new one after each loss adds a step to the runbook, and a step that a rehearsal must never take |
| Only the end of the loss | Not built. A restore can take hours, and an emergency network should take reports meanwhile |
| A partner's link | Not built. A partner does not know of a replacement, and a lone network has none |
| **The root names the empty disks, in `entente sync`** | Chosen. It is already the runbook's first step. It cannot be replayed, since the disks' names are new. It travels with the folder's maps and moves, so at a former machine the same command stands it down |

I first meant to hold writes only if every replica was empty. But a store that died before it was replaced has never heard of that, and two wiped machines beside it are a majority. So I held every loss that an emptied store declares.
That stopped a network which had lost two disks of five, and is promised to go on (`TestALossBesideARepairedStoreCanBeEnded`). Now a loss waits if most stores are emptied, or all of a partition's. Otherwise some store that heard of the leaving has kept its disk.
A loss of damaged blocks does not, since those stores keep their documents. The emptied replica also refuses appends, as the writer may hear of the loss a moment later.

**The cost** is that reports for the lost partitions wait on their devices from the loss until an operator runs `sync`, `restore` or `accept-loss`. The network pages meanwhile. Partners' reports still come in.

## A move says what it is

`node move --offline` with no flag left a former site that nothing would ever stand down. [The flag had been optional](rebuilt-sites.md) because most moves are harmless, but the command cannot tell which.
Taking over by default would let a rehearsal that forgot a flag stop the real network. So the command refuses. The cost is one flag in a script.

A move without `--offline` had the same hole: one store of three could take it, and the other two could come back as a majority. It now needs a majority or a flag.

## What cannot be known

A former site whose machines start on their old disks, out of reach of the network and its partners, holds the bytes of the real network in a cut: the same keys, documents and logs, and no message from outside. P5 obliges that one to save.
So does one in which a minority is wiped, if those that had heard and kept their disks are off: it holds the bytes of a network with some failed disks, which is promised to go on.
Machines that are provisioned again from the founding folders hold the bytes of a first start, and `provision` is the operator's word that it is one.
In each, the fact that would tell them apart is a document that was signed after their state was fixed, and every holder of it is out of reach. That is `former-site-out-of-reach`.
