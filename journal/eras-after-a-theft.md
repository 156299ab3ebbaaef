# A fork's penalty outlasts the key

**Problem.** A network that had signed two histories was overdrawn until it retired the key as stolen. From then on the forged "open" counted again, settled and in no queue, which a test had shown since 0.4.0.
A model reasoned through the options, and built the last.

| Option | Why not, or why |
| --- | --- |
| Keep the forked spans in doubt | A verdict knows no spans, and the thief may have forged whole logs that fork nothing. |
| Keep the network overdrawn for good | One theft would end its all-clears for ever. |
| Bar every era up to the retirement | This was the plan. But the thief chooses a record's era, and can make up one of next year. An era can also last for months, so the network's new all-clears would be barred with the old. |
| Bar what is not provably later than the retirement | Within the forker's era a forged stamp can be post-dated. Measured from the holder's era it cannot, but then each member has its own policy for ever, and every crossing can change which claims are barred. |
| **Leave the era, and name each later one** | Chosen. Only named eras count in full, so a made-up one is barred without anyone having seen it. An era's number has 30 random bits, so it cannot be used before it begins. |

One statement does both jobs. A store that knows of the theft reads the time, and names its era. The lowest that is named may be the thief's, so the timekeeper leaves it; any higher one began after the theft was known.
Whichever of the statements a member lacks, it bars more and never less.

**The forker bars its own past too,** if the two seals are of one span. Otherwise its policy version would differ from its partners' for ever, they would take none of its summaries as it meant them, and its operator would not see what needs reporting again.
Where only the holder's own word proves the fork, that difference stays, as it does for an overdraft.

**Tests.** A seeded story forges all-clears in the true era, an earlier one, the next number and a far later one, and restarts the forker afterwards. Properties on random facts hold a wholly suspect network to the verdicts of an overdrawn one, and rows to the whole merge.
In the simulation, the key is retired in a cut, beside a kill, a power cut, an isolation or a pause.

**Cost.** After a proven fork, every all-clear and link of that network's lapses, and its credible ones queue their facts until they are reported again. A thief can bring that about once for each key, even after the retirement.
Each later era of that network takes one statement, and has every member judge all facts again. An all-clear of a new era counts a few seconds late. A forker on 0.4.0 names no era, so its all-clears count again only once it upgrades.

**What remains.** A member that has yet to hear of the retirement can be given forgeries in the new era. A forged place still counts. A theft with no fork is as it was: revoke the sources that the thief spoke for.
