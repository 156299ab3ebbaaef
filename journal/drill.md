# How the drill makes 36 hours pass, and what it checks

**Problem.** The drill must run a 36-hour storm through real processes in minutes, and then say whether any two reports
were wrongly put in order. That needs a true time for every report which is really true: a token must really have been
held before the report, although uploads take real time on top of the advanced time.

## Time

Considered on paper, not built:

| Option | Why not |
| --- | --- |
| Run the servers' clocks fast | Round trips become minutes wide, and so does every stamp. |
| Keep the storm's own time as true time | Reports in the first moments of a step would precede the token fetched during the last step's uploads, so would need one a step older. That doubles their widths. |

Chosen: a step's reports happen *during* its advance, and true time is the storm's time plus the real time before that
step. The checker recovers it by inverting each device's linear clock, so nothing per observation is kept or sent.
With five-minute steps, covered intervals had a median of 7.0 s and a 99th percentile of 19.5 s (scale 0.0005, seed 1).
Width grows with the step: 39 s and 61 s at 30 minutes. Large runs that use long steps say nothing about widths.

Across machines no advance is atomic, and a store that saw its peer jump five minutes would rightly call that clock
broken. So every machine first *holds* its clock file, which stalls readers, and only then does any advance.

## Order

Testing pairs of 120 million stamps is out of the question, and sampling pairs would miss a fault that lasts a second.
For each era and minute the checker keeps the earliest bound furthest ahead of the truth and the latest bound furthest
behind it, and tests all pairs of those: 9.3 million claims for a network with two eras. These summaries add up across
machines. The order between eras is the product's own, read from its crossings: it is the thing under test.

## Are the checks able to fail?

Besides the unit tests, `entente drill --faults` was run on builds with one line changed (`go build -overlay`):

| Change | What the drill said |
| --- | --- |
| A read does not catch up with a majority first | P1: reads left out reports saved before they began, one of them 0.2 ms before. |
| Records that may be duplicates are counted as new | After healing, two stores of one network had different counts. |
| An import point is one second later than earned | P5: a status counted 31 observations where 35 had been saved by its import point. |

Removing the sync before "saved" was not tried here: a killed process leaves the page cache, so this drill cannot see it.
On the unchanged build, seeds 1 to 5 passed, with three and five stores and on the open, storm and satellite links.

## The link

Eight streams through `linksim` got 99.99, 15.00 and 4.999 Mbit/s on the three capped profiles, the slowest within 0.6%
of the mean, and 110 Gbit/s uncapped (`go test ./internal/linksim -bench Rate -benchtime 1x`, 32 cores).

## Wrong guesses

- The first checker held a whole partition, and then each fact's records, in memory. On paper that is over 6 GB for the
  busiest partition at ten times the storm, so it was rewritten to stream, keeping 16 bytes a report.
- The first live traffic let one source have many calls under way, and sent every read to one store. No device behaves
  like that, and under overload it could open thousands of connections. A source now makes one call at a time.
