# A reading covers every healthy clock

## The problem

A reading spanned a majority of the committee that agreed within 100 ms. Two healthy clocks drift apart by up to 400 ppm while they do not compare. A faulty one could make a majority with the first and then with the second, and the era jumped by their distance.

`TestFaultyClocksThatChangeSidesBendNoEra` has the faulty clocks take the side of one healthy clock after another, among cuts and advances. The old code failed 22 of its first 30 seeds, with gaps that were overstated by tens of milliseconds to many seconds.

## Options

Only the last was built. The others were reasoned.

| Option | Why not, or why |
| --- | --- |
| Widen each reading by 400 ppm of the time since its members last heard all the others | It is right, but a dead member would widen every stamp by 35 s a side for each day. |
| The same, and found an era without a member that stays away | Every fact is judged again at a new era, and the crossing would carry the whole width. |
| Only a member that has been cut off widens its answers | It comes back beside the faulty clock, which makes them the median, and the healthy clock that stayed is set to them. |
| **Cover all healthy clocks, and drop a member that a majority has not heard for 30 s** | Chosen. |

A clock is only ever set to a time between two healthy ones. So the span of the healthy clocks moves no faster or slower than they do, and readings that all hold that span prove no false gap. Each member keeps a bound on the span, and a round trusts only what a majority's bounds say.
A dropped member counts in no round beside one that dropped it, and any majority has one. It gives up its clock, and the code for a restart does the rest.

Two members that miss only each other drop nobody, or the third would have no majority left.

## What went wrong

- A member that is being set may go to where another was a moment ago. So each also reports where its clock was in the last second, and a round that took longer sets no healthy clock. This was reasoned, and no test showed it.
- The first version failed 3 of 600 seeds, by up to 115 ms. A dropped member came back, and set its clock between a healthy one and a faulty one that had just jumped. It now sets its clock only where both take it for healthy. If there is no such time, a new era begins.
  One seed in 800 still failed, by 25 ms, since the faulty clock had jumped within a bound that was wide after a leap in time. Only drift that the members have followed from poll to poll is now shared with one that restarts.

## What it costs

- Between polls, a reading is up to 1.6 ms wider. While a member is away it grows to 24 ms wider, until that member is dropped. Stamps are rounded to 250 ms.
- After a jump in time with a member away, writes wait for two polls, and for a second at most.
- A member that returns after 30 s has no clock for a few polls. If another is lost just then, a new era begins, as it does after a restart.
- While two members cannot reach each other, and a third reaches both, their stamps widen by 3 s an hour. Neither can tell that the third has not changed sides.

A member sets its clock only to within a round trip and half the margin, which the margin of 15 ms a side covers.
