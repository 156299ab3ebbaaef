# Import points of two eras were ordered by a guess

**What.** A status gave a partner's import point in its new era, while 859 of the 11,147 reports saved before that point were still missing.
A point also fell back to the old era.

**Found by** the audit, seed 311 at `a9773a8`. The partner's wall clocks had been set back 17 minutes before its era changed.

**Cause.** Where no crossing proved either of two points later, their labels decided. The new era's labels were the earlier, so the
oldest point over the partitions was taken from one that had already moved on.

**A first fix was wrong** (`0e3e443`). It let the eras' numbers decide, since a founder numbers an era above all that its stores remember.
Showing no point was rejected, for fear that it would vanish after most power cuts. The audit then made a network forget an era: it was founded
by two stores with their clocks ahead, of which one stayed dead and one lost its disk. The next era had a lower number. A status counted 113,848 of the 154,132 reports
saved before its point, and repair went on putting the dead era's point back.

**Fix.** One comparison had served two needs.

- What an answer shows rests on proof alone: a point that every partition's covers, through the crossings, or none. After an ordinary power cut
  the crossing is published at once, so there is one.
- Which of two true points to keep may be guessed. It is that of the era last seen to advance, which a dead era soon stops doing.

Syncing an era's number to a majority before its first stamp was rejected, on paper: a full disk would stop the clock, and a lost one still forgets.
