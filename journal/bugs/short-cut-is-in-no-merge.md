# A silence of three seconds was in no merge

**What.** A link dropped packets for three seconds and held up a closure. No merge listed it.

**Found by** a model that tested the released program.

**Cause.** Points move every 2.5 s, so it takes five to tell that one stands.

**Fix.** A bulletin says how long after the last it was sent, so its receiver can tell how long the link held it up. If news is over two seconds late, that store opens a merge from when it was due, unless some merge has it. The journal's keeper ends it as any other.

**Test.** `TestASilenceOfThreeSecondsIsAMerge`.

**Cost.** A link that loses a packet several times over gives more merges, each with a round of checkpoints. A silence of under two seconds, or of under seven behind a relay, is still ordinary delay.
