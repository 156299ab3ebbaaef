# A ruling could not overrule a summary's ruling, repeat or earlier era

**What.** With the link down, an officer ruled open a bridge that was known only from a partner's summary. It stayed queued if the summary had a ruling, a repeated closure, or a closure from before the partner's last restart.

**Found by** a model that tried to refute [the proof](../what-a-summary-cannot-know.md) that such rulings must reopen.

**Cause.** Rulings and repeats have no likeness, and their entries had no ids. An entry's grain was compared with the picture point only within one era.

**Fix.** A row gives its rulings and repeated hazards their ids, for which the format had room. The grain is compared through the crossings between the origin's eras.

**Test.** `store` `TestARulingWithTheLinkDownOverrulesASummarysRulingsRepeatsAndEarlierEras`.

**Cost.** 16 bytes of a summary for each such entry. A partner on an earlier release sends none.
