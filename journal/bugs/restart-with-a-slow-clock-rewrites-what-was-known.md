# A restart with slow clocks rewrote the past

**What.** After all stores restarted 40 minutes behind, `known_at` gave a sure all-clear from a report that had not been made. The old era's last 40 minutes could not be asked for, and arrivals could be counted twice.

**Found by** a model that tested the released program.

**Cause.** A label was taken to be of the last era that had begun by then.

**Fix.** The crossings between a network's eras say which labels each bore. A label means the first time that bore it, and the answer is unsure if another era bore it too. Never labelling an era before the last one's end was ruled out on paper: clocks that had been fast would leave the labels wrong for good.

**Test.** `TestALabelThatTwoErasBoreGivesTheFirstAndIsUnsure` and `TestArrivalsOfTwoErasWithTheSameLabelsAreEachListedOnce`.

**Cost.** Nothing is clear at such a time, and the later era's part of it cannot be asked for. That would take a new parameter.
