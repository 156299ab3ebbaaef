# A queue that a shift can finish

**Problem.** A hundredth of the storm queued 3,498 facts, to be opened one at a time. A script that ruled on the top 1,000 cleared 363: the rest were another network's to rule on, or rose to the top to await it.

## Who has taken what

| Option | Verdict |
| --- | --- |
| A home-only record on the fact | It would mark the fact as resting on home-only reports, and have it judged again. Not built. |
| A register for each fact, where the last write wins | Two who race can both be told yes: the first reads back before the second's write lands. Not built. |
| A private record in each fact's partition | Nothing need be sent with a scan, but there are 256 tables to follow. Not built. Take it if 20,000 at once proves too few. |
| **A register for each fact and person, in one partition** | Chosen. Look, write, look again. Both may give way, but both never win. |

An entry is put off only for as long as its value, rank and reasons are those that the officer saw. The client sends that mark. If the store read it, a closure that came a moment earlier would be hidden unseen.

## Many rulings

Each entry goes the way of a single ruling, 32 at a time, so the mandate, the home-only checks and retries keep one place. The guess was that this would need a batched path. It did not.
On the merged storm at a tenth of its size, with six stores on three cores, a thousand took 0.9 s to preview, 1.0 to 1.2 s to make and 1.8 to 1.9 s to undo (two runs). The answering store used under 4 core-seconds for all three.
Among 6 million facts, undoing took up to 4.5 s while each withdrawal listed ids, and so went through the ballots. Giving the fact's mark instead made it 1.3 s.

An undoing sends the same entries again, and finds each ruling by the mark that it cites. A stored list of batches was rejected as a second truth, and a list of ids because the answer that has them may never come.
A withdrawal takes all its author's rulings on a fact. To put an earlier one back, a new ruling would have to stand in for it, with a later stamp and a later end. So an undoing is refused where that loss would leave a fact harmless and unqueued.

"Keep what is shown" was the first idea for the default value. It is wrong for a fact that is settled as open and queued for a doubt. The default is the most cautious value of any input that still stands, and never an all-clear.

## The console's faults

| Kind | Cause | Mend |
| --- | --- | --- |
| The place in the queue was lost, skipped entries, or followed a row upward | It was an index, in memory | It is the rows as they stood, each named by fact and rank, in the tab's storage |
| A late closure was buried by a ruling | The dialog promised that any input would reopen it | It shows each new input, and insists on one that would not |
| The reason and token died with the store | The page could call only its own origin | It goes on with another store. Passing the token in a link was rejected, since links get shared |
| Ages became "unknown" | A change of era hid even the lower bound | `/v1/clocks` gives that bound |

The situation report is written once, by the store. The console first put that HTML into a shadow root, which its own lint rule rightly forbids. It is now a document in a frame that runs no script.
Looking at the printed pages showed two faults that no test had: energized lines filled the whole list of hazards, and an unknown number of beds read as 0.
