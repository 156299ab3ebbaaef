# The checks of release 0.4.0

Models ran these on one crowded machine. `d0eb733d` has every change to the stores, and later commits change only the drill and the documents. **Three of these checks did not pass whole.**

**Recorded loads.** A model that wrote no fix recorded twelve runs, on `78f7f9e1` and `d0eb733d`. None lost, doubled or leaked a saved report, and it found no false all-clear. The six runs of the plain load passed their checker.
The six with every feature all failed theirs, with 1 to 53 problems. The model judged most to be the checker's, which knows nothing of lent doubts or of things that enter an area, though it did not trace every row.
A mended copy of that checker, which is looser in two places, passed four. The other two show small faults in the list of merges, which are among the known issues.

**The simulation.** A thousand seeds failed twice on `c9ff1a37`, and another thousand twice on `76431903`. Those four causes are mended, one of them only in part.
On `d0eb733d` only about 240 seeds ran. [One failed](bugs/summary-left-doubts-in-a-move.md), and 19 more tripped the watchdog while they ran at the lowest priority on full cores. Those were not run again.

**The drills.** Two of the first six fault drills on `d0eb733d` failed, by [a gap in the drill's model](bugs/drills-model-knew-nothing-of-later-copies.md). One of those seeds then [hung in the drill](bugs/drill-waited-for-a-store-that-it-no-longer-asked.md), and the other passed. With the mended model, at `4fa52d47`, ten new seeds passed, half with five stores.

**The reproductions.** 512 of 525 passed on `d0eb733d`. Seven of the rest stop or fail in a story that the product has outgrown, and have copies that a non-author checked, and that passed on earlier commits. One of those copies needs a further command from the operator.
Four are open bugs: the crowded fact, the guessed home-only value, the restarted numbering, and the plain feed's `before`.
One compares the processor time of two imports, and had a ratio of 1.32 for a limit of 1.3. One ran out of time, and had passed on `c9ff1a37`.

**The upgrades.** What each of the four releases stored opened whole. Three networks on `cfa23309` upgraded one at a time under writes, and links, a relay and drives went on working. That ran on `c815007c`. It left out the changelog's steps 6 to 12, MQTT and one-time codes.
