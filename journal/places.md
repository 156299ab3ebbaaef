# A place follows from who said so, not from verdicts

**Problem.** Release 0.1.0 put a thing where its weightiest located input said, or else where the last located report of anyone said, and kept one point.
Most reports have no location, so a crew's next report removed its own located input, and the fallback decided. A revoked prank caller kept a bridge
1,300 km away. A phone with no fix moved one to 0,0. A box that held 8 km of a closed road, but not its middle vertex, listed nothing.

**Options.** The first two were ruled out by reading the code.

| Option | Why not |
| --- | --- |
| Keep the weights, and let the fallback skip revoked sources | Revoking comes later, so the fallback needs every source's last location anyway. Weights also decay and are set aside, so a call from the public would still win some hours after the crew. |
| Make `location` a fact of its own, under the verdict rule | Two fixes of one bridge always differ by metres, so every thing would be contested, and counts and digests would change. |
| Keep each teller's last location apart from the claims, and choose by class, then time | Chosen. It reads only the policy, so reading one fact no longer judges its thing's other facts. |

A withdrawal is kept as a sighting of nowhere. Reading it off the verdict's roles looked simpler, but a later report without a location supersedes the
withdrawal, and the withdrawn location would come back. So a gist's chain now ends at a withdrawal, as it does at a location.

A crew reports a road's closure from its phone, at a point. By class and time alone that would replace the inventory's line, and the road would drop out of
most boxes again. So a point gives way to a shape that it lies on, unless that is of the lowest class. I first tested the shape's bounds, which for a diagonal road also swallowed a real correction.

**Memory and time**, for 2 million things of two facts, both versions side by side on a machine with a load average of 25 to 90:

| | 0.1.0 | Now |
| --- | --- | --- |
| Bytes a thing: no location; a point; a line of 10 vertices | 309; 447; 447 | 309; 448; 748 |
| Applying and judging them all | 5.6 s; 8.7 s; 44 s | 5.7 s; 10.1 s; 44 s |
| One more report on a thing that 200,000 sources have located | 45 ms | 108 ms |
| A tile of every thing; one at zoom 12 | 166 ms; 38 ms | 266 ms; 89 ms |

The storm has no locations, and pays one more comparison a record. A shape is one string in the partition's lexicon, bounds first and then WKB, so that the
collector has nothing to follow, equal shapes are held once, and only a shape that straddles a box's edge is unpacked. Choosing is linear in a thing's sightings, under the partition's lock.

**A wrong guess.** I expected reading each value against the treaty, to find the fact that tells most of danger, to add about half to a tile. A tile of
every thing went from 188 to 1,193 ms. It is now remembered for each fact that a map has shown, in 8 bytes.

**Geometry.** orb does the formats, areas, containment and ring clipping. I read its `smartclip` and did not use it: joining pieces is quadratic, by its own
comment, and a partner chooses the input. Plain clipping leaves edges of no width along the antimeridian in a hollow area, which the box test passes over. That test clips
an edge by Liang and Barsky's method, which has no loop and allocates nothing. The oracle is to turn the globe: 2,000 random stars over the antimeridian touch the same boxes as they do elsewhere.

RFC 7946 reads an edge from 179 to -179 as 358° long. Nobody in Fiji means that, so edges go the short way.

**GIS programs.** GDAL 3.6 typed `number` as text when its first page had none. It reads a JSON Schema, under the link relation `describedBy` in that spelling.
I assumed that real shapes in `things` would do for QGIS too. QGIS 3.22 ignored the schema, typed the layer Point, and after one road sorted first typed it
LineString. Hence `markers`, `lines`, `areas` and `numbers`, which it types rightly. On its other layers `number` can still be text.

## A backdated report's place

Places went by the ends of stamps, and within a boot by numbers. A dated report's stamp ends at its arrival, and its number says only when it was told. So an older dated withdrawal took a closure off the map, and an older dated place outlasted a withdrawal.

| Option | Result |
| --- | --- |
| Count a backdated report from the start of its stamp | Tried first, and it mended both stories. But a dated stamp starts at its token. Offline under one token, a closure dated at 30 then starts at 0, and a withdrawal made at 10 takes its place. |
| Change only the time | Misses one boot, where pruning goes by numbers: the agent numbers an aged withdrawal among its plain reports. |
| **Count a date for as far as the stamp allows, and keep a boot's backdated sightings apart, ordered by time** | Chosen. A wrong clock can move a sighting only within its true interval. |

An age gives no date. Such a place counts from the end of its stamp, as a plain one does, and such a withdrawal from the start, so that it takes no place which may be newer.

**Cost.** An aged withdrawal with no time token takes no place.

### A sensor's clock is set back

A dated sensor whose clock was reset kept its last place until its dates caught up, so its hazard was missing where it now was. The same bytes come from an old place that is sent late.

| Option | Result |
| --- | --- |
| Believe the numbers, or the dates | Each is wrong in one of the two stories. |
| Join the witness's two places, at the later date | On paper. It needs no new field, but another source's place from between that date and the arrival hides both. And a clock is mostly reset by a reboot, where numbers relate nothing. |
| Join them, at the arrival | On paper. In the harmless story two old places then hide another source's newer one. |
| **Choose as before, and add each such place that would lead by its arrival** | Chosen. The thing is at the place of each story. |

A post keeps its highest number too, and a dated sighting its arrival. A withdrawal with a later date no longer takes a place that was told after it: the rule lets that closure stand, and it was on no map.
The field agent sends dated reports in a boot of their own, and a steady report ends when it was made. So a dated place from the same outbox seems to be told last, and outlasted the agent's withdrawal.
The first mend let any undated withdrawal of another boot take a place whose date was under a week old. That took a set-back sensor's place too. But the agent has already said, in the dated boot, that a later report replaced it. That withdrawal is now kept as a sighting, which only says that its boot did not speak last.
`TestAThingIsShownWhereASensorLastSawItWhateverItsClock` moves a sensor whose clock steps back, beside a crew. On the old code it failed at its first seeds.

**Cost.** After a late old report, a hazard is also shown where it once was, until that witness's next place or anyone's later one. A busy thing keeps all its dated witnesses' sightings in memory.
A summary at first joined the place to its origin's best, so another network's sighting from between the two hid both. It now sends the place apart, under a code that release 0.4.0 passes over.
With undated withdrawals and a second network's crew in its stories, the test failed 79 of 600 seeds for the first fault, and 28 for the second.

## A clock that is set back

Two eras then share some labels, and [no choice of skew by label](bugs/new-skew-moves-a-thing-back.md) serves both. A picture's sighting now has its era's zero, and takes that era's skew. An era that has met no partner takes the last one's, less what its own network's crossing shows.

| For summaries | Result |
| --- | --- |
| Give each sighting its era, and send the best of each era | On paper. It needs a new format, which a partner on 0.2.0 would call malformed, and withdrawals across eras would all have to be sent. |
| Never label a new era before a time that has been told | On paper. A clock that was once a year fast could never be put right. |
| **Unfold the label** | Chosen. The origin adds what its home crossings show to have been set back, so each unfolded label lies in one era, and the importer finds the era from the same crossings. |

I had taken it that a summary may use no crossing at all. Its basis covers the origin's home crossings, since cold entries need them.

`TestAThingIsWhereItWasLastSeenWhateverTheClocks` restarts a partner with its clock up to 40 minutes off, and checks records and summaries against true time.

**Cost.** Six bytes for each sighting in a picture. If no store's `time` file survived there is no home crossing, and only the summary can then misplace a thing, until the records come.
