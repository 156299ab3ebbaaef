# An export leaves out what it cannot say truly

**Problem.** An export had every home-only verdict, and relied on a person to delete the rows marked `home_only` before handing it on. Even that leaked: a
shareable row carried its thing's home-only position. Webhooks sent the same to outside receivers.

A file has two duties that pull apart. It must tell a partner nothing home-only, and it must never say "open" where the console says "closed".

**Options**, for a bridge that a shareable report calls open and a home-only one closed. These were weighed, not measured.

| Default | The partner learns | Your own crew reads |
| --- | --- | --- |
| The console's row, marked | Everything, unless someone remembers to filter | Closed |
| The row that a partner would compute | Nothing | **Settled open**: a false all-clear |
| That row, flagged "differs at home" | That there is a secret about this bridge, and that it is not "open" | Open, with a flag |
| No row with any home-only input | Nothing but an absence | Nothing, also for a closure that both kinds of report agree on |
| The partner's row if it has the console's status, value and need for a decision, and otherwise none | Nothing but an absence | Nothing here; every agreed closure |

The last was chosen. A leak cannot be undone, and a missing row can: whoever exports is told how many facts and hazards were left out, on standard error and in a header, where
it does not travel with the file. The price is that a closure list for your own crews needs `--home-only`. A partner that compares the file with its own picture can still notice an absent row.

The partner's row is judged on demand, under the partition's lock, only for facts that have a home-only input. Storing it would have put work on every merge for a rare read. The count
needs a pass over the facts before the first byte, which took the place of the ping that began an export. With that and four new columns, a million facts took 2.0 to 2.6 s as GeoJSON, against 2.0 to 2.1,
and CSV's 5 to 8 s was noise on a machine with a load average of 80.

The test is the partner itself: for random tangles of reports, every shareable row equals that of a picture which never had the home-only ones.

The OGC layers are a live view for the network's own readers, as the console is, so they keep everything, marked. A webhook takes the export's rule, and counts the cases that it
may not name: a duty desk that heard nothing would leave a real conflict waiting.

**Filters that match nothing** warn in the same way, and are not refused. `kind=bridge` is a fair question for a network that has no bridge yet, and the OGC's standard wants an empty page.

**No file can be both.** Take two networks that differ only in one home-only closure of a road that is otherwise open. A file that gives nothing away is the same in both, so it says
"open" in both, or lacks the road in both; and as any road may be that one, it would lack every open road. So a file either misleads a crew or shows an absence. What can be the same in both is a
label: every default file says, in its column `omits`, that a missing fact may be a hazard.

So the right file cannot be known without knowing its reader, and [the export now asks](bugs/an-export-lacked-a-home-only-closure.md).
