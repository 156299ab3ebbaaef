# What makes an imported row the same row

The comparison with one last word, described here, gave false all-clears. [The newest list wins](newest-list-wins.md) has what replaced it.

## The problem

An observation's id is a digest of everything that its source said, lineage included. An import has to meet five demands
that pull against that:

1. A report names its file and row.
2. The same file adds nothing, even renamed, re-sorted or after a crash.
3. Three corrected rows add three reports.
4. A value that goes A, B, A ends at A.
5. An outside feed is one witness, whoever loads it.

## Options

The first four were rejected on paper, by a case that each fails. Only the last was built.

| Option | Fails |
| --- | --- |
| The file's digest is the boot, and the row number the seq | Re-sorting or one correction makes every row new. |
| A digest of the sorted rows is the boot | One correction still makes every row new. |
| Each id comes from its row's content alone | It cannot name the file or row. With no time in the row, the second A has the first one's id, so B stands. Nothing can tell that a row has gone. |
| A local ledger of what was sent, written ahead | It meets all five on one machine. A second laptop or a new container reports everything again, and against a rebuilt network it reports nothing and calls that success. |
| **Ask the network what this source last said, and send the difference** | See the costs below. |

Demands 3 and 4 together need a memory, so the choice was where to keep it. The picture already holds each session's
highest-numbered claim on every fact, replicated and read behind a majority. `GET /v1/reported` hands a source its own, which
needs no reader's token and no scan of history.

The boot is the feed's name. The high bits of the seq count the feed's reports on the fact, and the low bits are a hash of the
location and note, which the picture does not keep. Nothing random or local enters a report, so two runs over one file make
the same ids. The file and row can go in `cites`, because an unchanged row is never sent again.

## Costs

- **A window for twins.** A batch that a killed import left in flight may be missed by the next run's read. If the file was also
  renamed or re-sorted, that change is saved twice, with one weight. We killed 16 imports of 40,000 rows in mid-send and ran
  each again at once, 8 of them from a re-sorted and renamed copy. None added an extra observation, but the window is real.
- **Unchanged values age.** A poll that changes nothing says nothing, so it does not renew a claim. It does once another
  witness has disagreed: see [import-speaks-for-the-feed.md](import-speaks-for-the-feed.md), which also has how corrections are ordered.
- **The hash is a stored format.** Under another one, every row would look changed. The seq's top four bits are its version,
  and a test pins numbers that 0.1.0 gave.
- **A file's name is not ours to share.** It crossed to partners in `cites`, and names say things ("informants-north.xlsx").
  The feed's name alone would lose which file said it, so reports cite the start of the file's SHA-256.

## What we got wrong

- Comparing only with the source's own last word broke A, B, A across sources. One side loads A, the other B, and the first
  sees its next A as unchanged. We found it by rereading the design after the first tests had passed. The answer now carries a
  notice when another source has told a newer, different value of the same issuer.
- Loading a CSV export and an NDJSON export in turn added 80 repeats each time, on a picture made from public feeds. A fact is
  exported with a point, and an observation with its own geometry. Repeats now compare values only.
- A citation on every row was dear. The picture interned each one, which took 276 of a store's 638 MB for a million rows; as
  plain strings the heap is 467 MB. Checking points and citations through the general JSON decoder took 4.3 µs a row, in the
  importer and again in the store. With a short path for the usual spellings of those and of times, the importer's CPU time
  for a million rows fell from 16.6 s to 9.4 s.
- Four of the 244 bridges in a real inventory have impossible coordinates. Refusing those rows would hide a closure for the
  sake of a typing mistake, so a mapping can ask for the location alone to be left out.
