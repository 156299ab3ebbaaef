# The figures of releases 0.3.0 and 0.4.0

This was the manual's page on performance in release 0.4.0. Misses are in bold.

## Release 0.4.0

The full storm is 2 x 60 million observations. *Traffic* is 5,000 writes and 1,000 reads a second a side.
Each build saved the storm once, on a virtual machine of 32 AMD EPYC cores that held both networks, their links and the field nodes. They then merged from their snapshots in turn, three times each. The host disturbed the first run of each.

| | Release 0.3.0, `cfa23309` | Release 0.4.0, `d0eb733d` |
| --- | --- | --- |
| Merging the full storm on `fibre`, under traffic | 28.0, 18.9, 19.9 s | 25.8, 19.0, 18.9 s |
| Its stores' core-seconds | 673, 465, 505 | 628, 475, 475 |
| Its writes, 99% | 135, 75, 65 ms | 129, 81, 86 ms |
| Its reads, 99% | 101, 61, 48 ms | 114, 56, 60 ms |
| A store's peak memory in it | 1,629, 1,232, 1,323 MiB | 1,462, 1,312, 1,309 MiB |
| Saving the full storm, once; then packing | 210 s; 28 s | 143 s; 49 s |
| Merging it directly afterwards, quiet, on `open` | 12.8 s | 12.3 s |
| A store's peak memory through that saving and merge | 1,841 MiB | 1,754 MiB |

    entente drill --scale 1 --seed 73519 --step 2h --sample 500 --dir D --link open --writes 5 --reads 1
    entente drill --scale 1 --sample 500 --dir D --again --link fibre --writes 5000 --reads 1000

With every thing under two linked ids, by `--linked 1 --seed 46217`, `5acf52d3` merged in **107, 102 and 79 s**, against a target of 35 s. The host disturbed the first two. In the third, 99% of writes took up to 209 ms, and a store needed 2.0 GiB.

## Release 0.3.0

The other figures on this page have not been measured since. A target such as "half" is of release 0.2.0's figure.
A build marked ~ is a working build from shortly before that commit, and lacks some of that release's changes.

| | Target | Release 0.2.0, `1d8e3fed` | Release 0.3.0 | Its build |
| --- | --- | --- | --- | --- |
| Merging the full storm on `fibre`, under traffic | 1.25 times the wire's 11.7 s | 24.4, 26.8, 27.6 s | **19.4, 19.1, 19.3 s** | `90576898` |
| Its stores' core-seconds | Half | 662, 726, 748 | **488, 481, 486** | `90576898` |
| Its writes, 99% | A quarter | 207, 270, 270 ms | **75, 71,** 63 ms | `90576898` |
| Its reads, 99% | A quarter | 242, 291, 274 ms | 55, 52, 49 ms | `90576898` |
| A store's peak memory in it | | 1,423, 1,487, 1,457 MiB | 1,279, 1,288, 1,250 MiB | `90576898` |
| Saving the full storm, once; then packing | Half | 316 s; 36 s | **194 s**; 36 s | `90576898` |
| The stores' core-seconds for both | A third | 9,264 and 10,466, on other seeds | **5,128** | `90576898` |
| Merging it directly afterwards, quiet, on `open` | | 12.7 s | 13.0 s | `90576898` |
| A store's peak memory through that saving and merge | | 1,774 MiB | 1,903 MiB | `90576898` |
| The full merge on `fibre` with `--kill-store`, once | 1.5 times the time; 99% in 250 ms | Not run | 17.8 s; writes 67 ms, reads 52 ms | `90576898` |
| The same with `--pause-store` | The same | Not run | 17.7 s; writes 70 ms, reads 51 ms | `90576898` |
| The same at 0.01, on one `satellite` link, with the kill | | Not run | 1.05 times; writes 102 ms | ~`1b56cfda` |
| The same with the pause, five runs, of which the first two **failed their check** | | Not run | 1.15 to 1.29 times; writes **811**, 121, 184, 240, 135 ms | ~`1b56cfda` |
| Saving `field` at 0.004: the stores' core-seconds | A third | 169, 163, 159 | **56, 56, 56** | ~`1b56cfda` |
| Its time | A third | 9.0, 9.0, 8.7 s | **4.4, 4.6, 4.5 s** | ~`1b56cfda` |
| Merging `field` | Half | Not run | Not run | |
| The full `field` storm under `--memory 1GiB` | Within it | Not run. At `8615a0d`, **1,171 MiB** | Not run | |
| A tenth of the storm, quiet, on `open`, beside ClickHouse | Less than its time; the picture in half | **1.9 times** its time, on another machine | 2.10, 1.99, 2.00 s, **only level** with its 1.93 to 2.42. **The picture comes no sooner** | `90576898` |
| The picture and the history on `satellite` | No later and no larger | Not run | Not run | |
| The sixteenth storm at 0.01, once: the merge | 1.5 times the first's | **4.5 times**, at 0.002 | 1.40 times; the five before it, 1.47 to **1.53** | ~`7b1fc78a` |
| A store's peak memory by then | 1.3 times the first's | **2.4 times**, at 0.002 | 1,465 MiB; the first's was not taken | ~`7b1fc78a` |
| The 243rd storm, at 0.002 | Twice the first's time | Not run | Not run | |
| After `--history 365`, once: the merge | Twice one day's 0.42 s | Not run | **1.06 s** | ~`95e84605` |
| The median read in it | Twice one day's 6.2 ms | Not run | **15.4 ms** | ~`95e84605` |
| A store's restart | Twice one day's 0.25 s | Not run | **2.46 s** | ~`95e84605` |
| A store's memory after the merge | Twice one day's 301 MiB | Not run | **903 MiB** | ~`95e84605` |

The full storm ran on an idle virtual machine of 32 AMD EPYC cores, which held both networks, their links and the field nodes. Each build saved the storm once, on a new seed.
They then merged from their snapshots in turn, three times each. On `fibre` no summary is sent, so the picture is whole when the merge ends.
Release 0.1.0 took its turns too, and **is still quicker.** It merged in 14.8, 14.6 and 14.4 s and 335 to 347 core-seconds, with 99% of writes within 44 to 48 ms, and saved the storm in 147 s. A store of it needed 2.7 GiB in the merge. The commands were those above.

[The journal](merge-beside-0.2.0.md) has more of each run. The smaller runs only suggest what the full ones would show:

- [The kill and the pause](calls-ahead-of-bulk-work.md#what-is-left) ran on four cores, under 400 writes a second. The failed checks came from [a bug](bugs/resumed-store-answers-without-a-merge.md) that was mended before the last three runs.
- [Saving `field`](ingest-at-the-writer.md#gain) ran at `--step 2h` on 32 idle cores, in turn, on three seeds. Its core-seconds are from profiles, and only release 0.3.0's include the last packing.
- [ClickHouse](merge-beside-0.2.0.md#beside-clickhouse) took turns with release 0.3.0 on 32 idle cores. It had no TLS, signatures, time intervals or contested facts. Its harness is not in this repository.
- [The sixteen storms](cold-claims.md#what-it-gains) ran at `--step 12h` on 32 idle cores. The first merged in 1.00 s, the third in 0.74 and the last in 1.40. Release 0.2.0's figures are from a separate run.
- [The year of restarts](old-age.md) ran on five cores of a busy machine. When every store has only just restarted, the merge after that year takes 6.7 to 7.9 s. One of those two runs failed its check, through a fault of the drill's own.

With every thing under two [linked ids](../internal/model/sameas/README.md), the full storm merged in **81.5 s** on `fibre` under traffic at `cfa1b61e`, against a target of 35 s.
On `storm` under traffic, `90576898` took 202 s, of which the wire needed 100. Urgent things were in by 3.8 s, but the whole picture came only at the end. 99% of writes took up to 1.05 s, and a store needed 2.5 GiB. Each is [one run](mirrors-from-packed-claims.md#the-full-storm) on 32 idle cores.

With one kind under a [sharing rule](../docs/sharing.md), a quiet merge of 18 million reports took 2.75 to 2.90 s, against 2.44 to 2.62 s with no rule. That is **12% more time**, against a target of 10%, with 3.2% more bytes and a quarter more processor time. These are [five runs each](sharing-rules.md#cost) of `90576898`, in turn, on 32 idle cores.

## A duty officer's reads

These are three runs of `90576898` on the merged full storm, with six stores on a quiet machine of 32 cores. GDAL's figure is from an earlier build.

| Read | Target | Time |
| --- | --- | --- |
| A page of the queue, 99% | 300 ms | 79 to 90 ms |
| A search by id, 99% | 300 ms | 62 to 70 ms |
| A queued thing at an earlier time, 99% | 300 ms | 25 to 28 ms |
| Free beds in open shelters, 99% | 2 s | 321 to 363 ms |
| The first page of the merge's changes | 10 s | 7.6 to 7.8 s |
| A later page, 99% | 300 ms | 11 to 69 ms |
| Planning and saving a thousand rulings | 5 s | 1.4 to 1.5 s |
| GDAL opens a layer and finds one road | 2 s | 0.2 to 0.3 s |

    python3 journal/experiments/morning/reads.py entente D

## On real links, before release 0.2.0

These figures are of `e24fd8c`, and have not been measured since. Each replica now unpacks and judges an import for itself, which takes more processor time.
The full storm merged under 500 writes and 100 reads a second a side. Each row is three runs, on three new seeds. Times are in seconds.

| Links | Urgent things | The whole picture | The whole merge | Targets | Release 0.1.0: urgent things, the rest |
| --- | --- | --- | --- | --- | --- |
| 3 x `satellite` | **8.9**, 6.8, 7.3 | 36.9, 34.5, 34.9 | 218, 216, 217 | 8, 45, 235 | 33, 286 |
| 3 x `storm`, a gateway killed halfway | 2.7, 2.7, 2.9 | 13.2, 13.4, 13.2 | **98, 94, 95** | 3, 15, 90 | 8, 104 |
| 1 x `thin` | 43, 38, 39 | 508, 509, 514 | not timed | 45, 600 | not run |
| 3 x `satellite`, `--workload field`, cut for 10 s in every 60 | 10.6, 10.9, 11.2 | 82, 81, 81 | 415, 415, 442 | 20, 120, 500 | not run |

On `storm`, the table of sources is not ready when the summary ends, so the first of the history crosses in more bytes.

| In those merges | Target | `satellite` | `storm` | `field` |
| --- | --- | --- | --- | --- |
| Summary and patches, bytes an observation | 0.85 | 0.81 to 0.83 | 0.78 to 0.79 | 1.6 |
| History, new reports and TLS, bytes an observation | 5.0 | 4.87 to 4.99 | 5.4 to 5.5 | 7.2 to 7.6 |
| A new report crosses, 99% | 3 s | 1.3 to 1.8 s | 2.4 to 6.9 s | 20 to 22 s, cuts included |
| Writes, 99% | 50 ms | **54 to 100 ms** | **56 to 197 ms** | **113 to 137 ms** |
| Reads, 99% | 50 ms | **43 to 70 ms** | **42 to 129 ms** | **143 to 174 ms** |
| A store's peak memory, with no budget set | | 1.9 GiB | 1.7 GiB | 2.6 GiB |
| The six stores' core-seconds | | 2,800 to 3,100 | 1,600 | 8,200 to 9,000 |

The targets for bytes and for new reports are set for the reference storm on `satellite`.

**Method.** Seventeen virtual machines (AMD EPYC) for each run: 8 cores for each store, one for each gateway, and five machines for the conductor and the field nodes. Rate, delay and
loss were applied to real packets between the two sides' gateways, whose interfaces had an MTU of 1,500. Inside a network the MTU was 60,000. All traffic went
through tunnels on the machines' own cores, whose speeds differ. The `storm` and `thin` merges began from a snapshot, so with restarted stores. Release 0.1.0's times are from an earlier day, on other machines of this kind.

    entente drill --hosts … --index I --dir D --scale 1 --step 1h --seed N --writes 500 --sample 20000 [--workload field --drop-every 60s --drop-for 10s]
    entente drill --hosts … --index I --dir D --scale 1 --writes 500 --sample 20000 --again [--kill-gateway | --links 1 --until picture]

| Each link, each way | Rate | Round trip | Loss |
| --- | --- | --- | --- |
| `satellite` | 5 Mbit/s | 600 ms | 0.5% |
| `storm` | 15 Mbit/s | 90 ms | 1% |
| `thin` | 1 Mbit/s | 600 ms | 2% |

In builds of that time, with 100 stores a side on simulated `satellite` links, the summary took 0.82 bytes an observation and the history **5.37**, in one run.
[Other workloads](link-bytes.md) took 10 to 33% fewer bytes than with 0.1.0 on `satellite`, and up to **2% more** on faster links.

## Imports

[The journal](every-route-timed.md) has the times of the read routes, exports, backups and restores.
In release 0.2.0 (`1d8e3fed`), on a busy AMD EPYC virtual machine, a million rows (50 MB) load into three stores in 31 s, and again in 7 s. An unchanged snapshot of
20,000 rows takes about 2 s, or 3 s when it says 10,000 warnings again. Workbooks are held in memory, and are far slower: about 20 s and 250 MB for 100,000 rows.

    go test ./internal/tool/fileimport -run '^$' -bench Import -benchtime 1x

## Many stores

Each row is one run on 499 virtual machines, the most that could be had. Each network had 192 stores, 12 gateways and 500,000 field nodes, and each store one core and 4 GiB.

    entente drill --hosts … --scale S --sources 500000 --stores 192 --gateways 12 --step 36h --link fibre --writes 5000 --pause-every 10s --drop-every 30s --profile

| Observations | All outboxes saved | Half the stores had imported | The merge | Writes and reads during it, 99% | The check | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| 120 million | 51 s | 6.6 s | 21.8 s | 746 and 307 ms | Passed | `eb204236`, with two changes that the journal names |
| 1,200 million | 292 s | 45 s | 215 s | 1,065 and 893 ms | Passed | `ad33e254`, with `89f047e3` to `82b957f1` |

Both keep the promise of ten minutes, and **both miss their aims,** which are 12 s and 120 s for the merge, and 250 ms for calls. An earlier build merged the smaller storm in 14.6 s, on other machines.
In the larger run, all but three stores had imported by 111 s. Ten storms have not been run on stores of one core over links that need a summary.

The machines' packets went through tunnels, which took up to a quarter of a store's core, and their processors differed by up to a factor of two. The slowest stores decide each figure.
[The journal](a-thousand-machines.md) has every run and its bottlenecks, and [what one call costs among many stores](many-stores.md#where-it-stands).

## Power cuts

This was last measured for release 0.1.0. On 15 one-core machines (`23f6828`, `--scale 0.01 --sources 500 --step 1h --link storm --writes 300 --soak 4m`), these
happened under load, and the check then found all 1,348,180 saved observations in both networks, once each:

- a power cut, which drops unsynced writes, on one store, and on all six nodes of each network at once;
- a store cut off from its network, both ways and one way, and a one-way cut between the networks;
- a store's machine destroyed, and replaced with an empty one.

Of 144,008 writes, 2,044 failed at first and were sent again. A whole network was dark twice in that time.
