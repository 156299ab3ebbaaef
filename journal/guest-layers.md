# Guest layers

## The problem

[Mirrors](mirrors-from-packed-claims.md) were not saved, and fetched a group's claims again whenever it was judged. With every thing under two ids, the full storm took 79 to 107 s against 19, a new treaty 5 to 14 times as long as under shared ids, and the first list after a start took minutes.
The aim is 1.25 times the merge under shared ids. **That aim is not met, and the merge has not been shown to be faster than with mirrors.** The figures are below.

## The roofline

The rule sees the same claims as under a shared id, and need run once. The full merge under shared ids costs 45 µs for each pair and replica, of which judging is 13. So 1.25 allows 11 µs more.
A prototype that saved nothing, and gave the second id no rows, took 3 µs more if no import had to move, and 9 to 12 if all did.

## The design

1. An id's rows stay in its own partition, [among the others](groups-in-the-digest.md). So lists, the feed and the past need not know where it was judged, and no row can be missing while its host changes.
2. Each partition saves *guests*: copies of the claims that its groups rest on. They hold sightings and not places, so no policy changes them. Beside each copy lie the things that want it, and it goes when none does.
3. Of an id and those that its statements name, the one with the least hash is its *host*. A host judges its group, and the agreed ids *lodge*: they copy its rows. An id that its host does not answer for judges for itself. So the ids need not agree on a host, and chains, twins, parts and partings need no case of their own.
4. Guests are pulled. A partition names the things that changed after a mark, with their labels, and a store fetches those that differ. After a start, or from another replica, it names them all.
5. A round has two steps, each with its own turn: hosts, which need only claims, and then lodgers. A store that is asked for rows takes only the first, so no two stores wait for each other.

## Options

Only the last was built here. The others lost by reasoning.

| Option | Why not |
| --- | --- |
| Every id judges its own group from guests | It is the simplest, but judges each pair twice, and always moves the imports. |
| The second id's rows are made in the host's partition when they are read | Filters, the feed's marks, exports and the past all take a row to lie in its id's partition. A change of host could lose a row. |
| Push guests, and compare sums for each pair of partitions | A sender does not know who wants an id: a statement may be saved under one end only, and a chain's far end is named nowhere. Wants would have to travel too, to a fixed point. |
| File each guest under the id that wants it | The join is then in order, but an id with N links is copied N times, with its N statements. |
| Host at the partner's id, by a hint from `same load` | No import would move, where a hash moves half. Stored pairs have no hint. By the table below it would save at most 4 µs of 48. |
| **Pulled guests, filed by their own ids, with hosts by hash** | |

## What it costs

`BenchmarkGuests` times one full partition's pairs on one core, in processor time. The machine was very busy, and each column is one run.

| µs a pair | First version | Once a lodger no longer walks its own claims |
| --- | --- | --- |
| Shared ids | 14.3 | 12.8 |
| Linked | 48.8 | 48.6 |
| Moving claims | 3.9 | 4.0 |
| Judging hosts | 29.5 | 30.5 |
| Moving rows | 5.0 | 5.4 |
| Lodging | 9.9 | 8.0 |

That change is within the noise. No other was timed alone, not even the short way for plain groups. An earlier benchmark, of two million pairs, gave mirrors 88 µs against 13. It had far more misses of the cache, so the two cannot be compared.

These are single runs of `entente drill --scale 0.005 --writes 50 --reads 10 --restart --retreaty`, on the same busy machine. That is only 40 pairs a partition. Release 0.4.0's drill is easier: its ids sort alike, and it times no list.

| | Shared ids | `--linked 1` | 0.4.0, `--linked 1` |
| --- | --- | --- | --- |
| Merge | 3.0 s | 5.0 s | 3.4 s |
| Stores' core-seconds | 10.7 | 22.4 | 14.1 |
| Restart; with the first lists | 0.23; 0.29 s | 0.89; 0.97 s | 0.50 s |
| New treaty | 0.34 s | 0.81 s | 0.61 s |

So small merges may be slower than with mirrors. Mirrors were not run on the new drill, and nothing was run at full size, on twelve stores, on a satellite link or with three networks.
Tests do show, by counting, that a restart judges no group and copies no guest, and that a new policy copies no claims and judges each pair once.

## Where the time goes

- **Rows cost more to send back than claims do to move:** 13 µs against 4. The guess had been 4. A row is packed, written as a guest, found again and written as a row.
- **Every step scans the keys of whole runs,** at about a fifth of the total.
- **A group's facts use no cold maps,** so every claim of a busy fact is decoded and judged.
- **In a small merge the cost is by the round and the partition.** Each step writes a run for each of 256 partitions, and each status or list under traffic makes a round. In one profile of the drill above, the rule was under a fifth of the work on groups.

## What failed

Only the partitions that a read asks about take the second step. Ended hazards were recalled for all that a store holds, and then taken as recalled, though some lacked the rows. A follower who changed stores missed one, on seed 14 of `TestLinkedIDsUnderFaults`. A recollection now names the partitions that it was made for.

Seed 9 once did not come to agree at rest, on an earlier version. It gave no message, and has passed since. It was not traced.

## On idle cores

Mirrors (`52086287`) and guests (`ae4681e6`) took turns on 32 idle cores, three runs each. The later build also has borrowing, which is the likely cause of its gain without links.

    entente drill --scale 0.05 --linked 0|1 --seed 81377 --step 2h --sample 200 --link fibre --writes 1000 --reads 200

| | Mirrors | Guests |
| --- | --- | --- |
| The merge, with shared ids | 2.28, 2.12, 2.23 s | 2.17, 2.08, 2.05 s |
| Its stores' core-seconds | 43.9, 41.8, 42.3 | 40.4, 39.4, 38.6 |
| The merge, with linked ids | 6.60, 5.98, 5.97 s | 5.59, 5.45, 6.45 s |
| Its stores' core-seconds | 158, 144, 143 | 140, 133, 155 |

So guests merge no faster than mirrors did, as far as these runs can tell: linked ids still take 2.6 to 3.1 times as long, where 1.25 is the aim. The import ends at about 1.9 s either way, and all of the difference comes after it.
The earlier build's runs were stopped before their checks ended, since its check was slow. The later one's all passed.
