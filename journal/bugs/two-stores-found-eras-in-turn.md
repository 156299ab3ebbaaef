# Two stores founded eras in turn, without end

**What.** Two stores could not reach each other, and one restarted. They founded 28 eras in ten minutes, which in the end fills the partner's account and stops all reports.

**Found by** a model, as the cost of [another fix](reading-of-an-era-already-left.md).

**Cause.** Only a store that could not tell the time founded an era. It gave a clock to the third store, and none to the one that it could not reach.

**Fix.** A store that for 15 s hears a member answer with no clock founds the era itself. It reaches both, so all get a clock.

**Test.** `timekeeper` `TestStoresThatShareOnlyAThirdSettleOnOneEra`.

**Cost.** A few eras are still founded in those seconds.
