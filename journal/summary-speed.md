# Making the picture wait only for the wire

On real links the picture took 59 s by satellite, where its bytes need 25, and 38 s on `storm`, where they need 8. The stores used thousands of core-seconds while a summary stood.

## Where the time went

A fifth of the storm, on simulated satellite links, with all six stores on eight cores. Core-seconds of all six, from one profile each. The first covers the whole merge, and the second ends at the picture.

| Step | Before | After | What was wrong |
| --- | --- | --- | --- |
| Making pieces | 34.9 | 16.9 | Each unpacked its partition's whole history, and the urgent tier did so for a twentieth of it. |
| Decoding them, and laying them out | 39.8, and the importer's check | 10.5 | The importer decoded each piece twice, and each replica once more. |
| Urgent things; the picture is claimed | 24.1 s; 27.8 s | 11.5 s; 19.0 s | |

### Pieces from layers

A piece has to be a function of its scope, and the picture has no exact frontier. That was why pieces were made from the logs. But each of the picture's *layers* has one: it names its spans, and never changes.
So a piece reads the layers that lie within its scope, and the logs only for what is left. Layers are pruned already, and can be entered at any key. The urgent tier skips other kinds by name, and a patch reads only its own facts.

| Option | Why not |
| --- | --- |
| Unpack only the pages that a patch touches | By arithmetic, a round has 20 reports for a partition of 14 pages, so it touches nearly all. |
| A cache of rows at the origin | A row does not hold what a new report can bring back. |
| Keep the summary ready during the cut | It would save at most 10 core-seconds a store, which are spent while earlier pieces cross. It would cost far more over 36 hours. |

The picture goes on merging its layers with later claims, after which they no longer fit. So the origin holds on to the large ones between rounds. They are files, and cost no memory.
In the benchmark, making a network's summary went from 40 core-seconds, without the unpacking, to about 18 with its reading.

### Decoded once, judged once

The importer has to decode a piece to check it. It now lays out the rows in that pass, and sends the run with the piece. The other replicas then ask for its verdicts, as they do for history.
On real machines each store judged 1.4 million facts and adopted 2.6.

That seemed not to work at first: on eight shared cores, no verdict was adopted. The first came exactly 10 s after the first piece, which is when a replica gives up. So the importer's answer was probably waiting for its one core, behind 256 partitions that a new crossing had made due.

### Records beside a row

Each read that found a new record made a new run of all those beside the rows, and the old one stayed until the partition was next settled. Under 5,000 writes a second that was 170 MB. The new run now replaces the old at once.
