# A slow replica, and a slow link

## The problem

One replica imports each partition, and kept that work unless it was dead or under 256 bytes a second reached it. So a store that ran a twentieth of the time made a merge fourteen times longer than a dead one did.
Reading the code showed a second cause. An importer holds a block's memory until the slowest replica has stored it, so beyond 32 MiB the slow store also sets its peers' pace.

Likewise a direct link of 0.1 Mbit/s was worse than none, since a third network's offers were heard every 10 s, and then left for 15 s.

Times are from a machine with a load average of 150 to 260 on 32 cores, and are of one or two runs. The slow store was timed before the sign of slow fetching was added.

| | Before | After |
| --- | --- | --- |
| A million reports, beside a dead store | 2.0 s | 1.8 s |
| Beside one that runs a twentieth of the time | 29.3 s | 2.6 s |
| 100,000 reports over the slow link, beside a fast relay | 13% had come after 15 s | 7.1 s, 9.1 s |

## Finding the slow replica

| Sign | Result |
| --- | --- |
| The store's own timers fire late | Not built. It is known before a merge, but misses a slow disk or path, and a crowded host shows it on every store. |
| Its rate of importing, against its peers' | Not built. In a large merge they all wait for it, so their rates are equal. |
| It keeps a put waiting | Alone, this names whichever replica is a little the slowest when all are busy. |
| That, and it is busy four times as long for each record as the median | Kept at first. It [named sound replicas](#every-replica-was-a-straggler) on a busy machine. |
| **Most of what it has in hand has taken it four times as long as the same blocks took the importer and another replica** | Kept. A distant replica is never a second late, and is left alone. |
| **It fetches at under a quarter of the rate of a peer that has finished** | Kept. The first test slowed only a replica's path from its gateway, by mistake, and showed that the timing of puts misses that. |

A straggler is treated much as a dead store for 30 s after the last sign. The next replica imports its partitions, and one that is slow in storing gets blocks only while it is idle, or a majority needs it. It repairs itself, which costs more than a put does.

A store imports in a peer's place on its own finding. But it stops importing only when it has heard that a peer finds it slow, and it then tells all its peers. Two importers of a partition only waste bytes, while none would stop its import point.

The other design was for an idle replica to take single spans from the end of a busy one's queue. It would also even out a busy partition among equal stores, which this does not. It needs a second watch of each partition and claims between stores, and was not built.

## Every replica was a straggler

In an untidy merge on four busy cores, half of the records crossed the link twice. A line of log for each change showed all six stores named within 17 s, each by its peers.
A pass is 200,000 records, and counted only once it was stored. So whichever replica ended its first pass a moment sooner seemed hundreds of times as fast as the other.
The named store gave up its imports with their blocks fetched but not stored, and another fetched them again. Those overlapped, so they were compared, counted twice and audited.

Each put now has a time of its own, set by the first replica to store it. What is overdue must also outweigh what the replica has lately stored, since two sound replicas take their puts in different orders.

    entente drill --scale 0.03125 --partitions 8 --workload field --linked 1 --dir D --again --link fibre --writes 50 --reads 10

| One run each | Link bytes | Imported by |
| --- | --- | --- |
| By each replica's pace | 88 MB | 20.5 s |
| By each put | 49 MB | 11.6 s |

The tests had one slow replica among idle ones, and none had all of them busy. `TestOnlyAFarSlowerReplicaIsAStraggler` now has.

## Helping a slow link

| Step, each with those above | Of 100,000 reports |
| --- | --- |
| A relay offers 64 or more of a third network's records at its next bulletin, and the watcher takes them at once if the direct link needs over 3 s | 64% at 6.7 s, and 84% at 30 s |
| An idle relay also fetches what the slow link has under way, and that breaks off what has come meanwhile | All at 7.1 s |

The first flights on an unmeasured link are sized for 128 KiB a second, so they had claimed a third of the backlog. To ignore claims always would have had the relay's link fetch each flight of a good direct link again.
Most of the 7 s is the wait for a heartbeat and for a measure of the slow link. With the direct link cut, the merge takes 2.6 s.

To ask every partner to relay the slow origin would be prompter. But each such change opens all of a hub's watches afresh, whenever a member returns on a thin link.
