# A network mends itself

## The problem

Only the root key could sign a map, so a dead store's partitions stayed at two copies until an operator came. In sampled maps of 256 stores, five random deaths
left some partition with no majority 9% of the time, and ten 31%. The root key is meant to be offline, and in a storm its holder has other work.

The aim was to let stores sign a narrow kind of map, and to add no second protocol: it had to go through the rules for [rival maps](rival-maps.md).
Three questions were hard: how such a map ranks, how a partner finds the moved partitions, and who decides.

## How a repair ranks

A map's id was one integer, of version and digest, and the highest is in force. These options were weighed by argument.

| Option | Flaw |
| --- | --- |
| A repair takes the next version | After two repairs, the next map of an offline root is outranked. One stolen store key could take the last version there is |
| A repair takes a lower digest within the next version | The same, from the second repair on |
| Repairs take the integers just above their root's id | Number and digest must share about 26 bits. Two rivals then sometimes have one id, and pass each other's fence |
| **The id gets a second word** | Chosen. It became an ordered string, so every comparison stayed as it was, and a root's id is still stored as an integer |

A repair lists its moves and names its parent. I also considered naming only the dead store, and having every store derive the moves. That would make the planner part of the format, never to be improved.

## How a partner finds the partitions

A partner calls stores by the root's roster, and release `1d8e3fed` refuses a roster that a store has signed. I first thought that this hardly mattered, since a partner
tries all three replicas and two are left. But the planner keeps stores in fixed triples, so after enough deaths a whole triple is gone, though every partition is whole. The partner would then stall for good.

So repairs stay at home, and a gateway passes a call for a replaced store to any live store that holds all of that store's partitions. That needs no change in any partner, and spends none of
its budgets. It does need such a store to exist. Three planners ran 200 histories each (`experiments/selfrepair/planners.patch`). A cell gives the histories in which a partner was cut off from some partition even after a repair;
those in which it was at least until the next repair; and the median replicas of the fullest store at the end.

| Stores, zones, deaths | Always spread | Always one heir | **Spread, unless partners would reach no majority** |
| --- | --- | --- | --- |
| 48, 3, 1 | 0; 0; 18 | 0; 0; 32 | 0; 0; 18 |
| 48, 3, 10 | 21; 21; 24 | 0; 2; 32 | 0; 0; 34 |
| 48, 3, 20 | 153; 153; 32 | 0; 20; 39 | 0; 0; 41 |
| 8, none, 4 | 73; 116; 193 | 0; 10; 214 | 0; 3; 215 |

The last won. Its price is a store with twice the usual load after a second death in one triple, until the operator signs a map. In the last row, three histories stall a partner for some partitions until the next repair.
Among so few stores, an heir may already be one of the replicas that partners reach, and then adds none.

The first version gave an heir's whole inheritance to its own heir, which made a store with 48 replicas on real processes. Each share now finds an heir of its own.

## Who decides

No store watches the whole network. Each times the silence of its neighbours, and one whose neighbour is overdue polls everybody once, after a random wait. Safety rests on neither the poll nor there being one author.

A repair is first published with no effect, and only then begun. With one document, a store could sign a repair, die before it spread, and bring it back months later, above the one that replaced it.

**My first version had duelling proposers.** A store called its repair off on seeing a higher proposal. With a zone dead, four stores outbid each other about once a second, and none began. The zone scenario showed it on its first run.
Now a proposer never gives up for a mere proposal, and the others wait for it.

## Trying to break it

| Attack | Result |
| --- | --- |
| Stores begin repairs at will, with no poll, under any cuts, with one disk lost at a time | The model in `internal/cluster/replica` drives the product's own rules. No read lacked a saved record in 100,000 histories of 2,000 steps. Without the copying from rivals, history 176 fails. I wrote it after the first version ran, and not before |
| The first map "has nothing to copy" | Found by reading. That was tested as `version <= 1`, which a repair of the first map also is, so its new replicas would have been ready and empty |
| An offline root retires the author's key as stolen | Found by reading. The repair would be void, and the network back on a map that it had left. Stores now sign it again, as they do a settled map |
| The operator's next map | Found by reading. The planner evened the load by giving the dead stores their partitions back. It now spares stores that are down |
| A replaced store comes back | Found by the simulation. It holds no partition, so it had no import point, and its console would have shown a merge for ever. It now shows the points of its former partitions |
| The same, on a rolled-back disk | Found by reading. Its suspicion ended only when the old copy was deleted, which a repair never does. It now ends with the hand-over |
| The same, and a repair gives it partitions just as another store dies | Found by seed 21001, in which 128 partitions stopped for good. A store with no partition met no peer, so its rollback was noticed only once it had some, and it then needed the dead store to refill. It now goes on comparing with its former partitions' replicas |
| A backup has a repair that the restored network lacks | It is left out, as a map that moves partitions is |

## Results

`experiments/selfrepair/deaths.py` ran 48 real stores in three zones on four cores, with `repair_after = "5s"`, linked to a partner on `1d8e3fed`. Both sides wrote and read throughout. Ten stores were killed in turn and their disks deleted,
and the first three were all that the partner knew to hold one partition. Each partition had three copies again 10 to 13 s after each death. No call failed, and the slowest write took 0.64 s.
Both sides ended with the same 207,383 observations, and the partner had no alarm. A second run, with an heir for each share, took 9 to 12 s a death, and left 40 replicas on the fullest store in place of 48. Its later victims were others.

A repair waits for a merge, but for no more than the stated time again, and then copies in one stream from each replica. To see what the late case costs, a store of six was killed in a merge over one thin link, at a scale of 0.016.
With no repair, the merge took 62.2, 62.5 and 62.9 s. With `repair_after = "5s"`, so that a repair began before its end, it took 65.4, 63.9 and 65.1 s. No call failed, and every check passed. The single stream was not timed by itself, nor was a large copy.

`TestSelfRepairUnderFaults` passed 500 seeds, with 4,196 faults and 2,667 repairs proposed. Of 480 more, on five later builds, only 21001 failed. Without the gateways' stand-ins, `TestStoresDieOneAfterAnother` fails, as it should.
The test that a returning store keeps its copy passed at first with the safeguard taken out. It looked at the disk, where a deleted copy lingers, and now asks the store.

## A former site's repairs

Machines that stores have left keep their names and keys, so they can repair themselves, and their hand-over brings those repairs. The network took their word that each had settled, and so its new replicas copied from nobody.
In `TestAFormerSitesRepairsHideNoReport`, after three repairs and with the former replicas' hand-over held up, a default read counted 5 reports where 50 were saved. These cures were weighed by argument.

| Option | Flaw |
| --- | --- |
| Keep repairs out of the hand-over, as losses are | Gateways need repairs, and one that stayed meets both sites. The old machines would also hand over by another map |
| A move voids the repairs that its folder has not heard of | An offline move would take the real network back to a map that it had left |
| Each move signs a map, which outranks them | It gives partitions back to dead stores, and can rival the map of a backup |
| **A move voids only the word that they have settled** | Chosen. They are then rival maps, and replicas copy from a majority of each |

The word now says how many moves its store knew of, and a move names the repair that its folder knew to be settled. That left the word of each replica, which [has its own entry](copies-and-moves.md).

## Beside a partition with no majority

At first no repair began while any partition had no majority. A map is one for all partitions, and could not have settled. I had planned to settle each partition by itself, and weighed these by argument.

| Option | Flaw |
| --- | --- |
| A partition that a repair does not move needs no copy | A lower rival may have moved it, and only its majority can tell |
| The word that settles a map lists the partitions that it leaves out | A new field and a second rule for rivals. It also fails for a partition that loses its majority in the middle of a repair |
| **The repair stays unsettled, and the next follows it** | Chosen. It needs no new word, since [a copy for any map stands for all before it](copies-and-moves.md) |

The price is that the stores go on comparing with former replicas, and that one store polls the rest every 5 s, until the partition is back. The model lets a repair follow an unsettled one.
In `TestAPartitionWithNoMajorityHoldsUpNoOtherCallOrRepair`, two of 24 stores that share partitions are dead, and only those partitions' calls fail. Two more of another triple then die in turn, and are made up for.

## When no store can stand in

Stand-ins left three histories of 200 stalled. An importer whose stores have all let a partition down now asks any of the partner's where it is, at most every 5 s. The answer only adds stores of the roster to those that it tries.
Trying every store unasked would have needed no call, but takes minutes among 256. Stand-ins stay, for partners on `1d8e3fed`.

## What was left

- **A store that comes back gets no share by itself.** Moving partitions off a live store is not the repair of a dead one, and would need deletion.
