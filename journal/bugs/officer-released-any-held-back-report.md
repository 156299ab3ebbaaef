# An officer could release any held-back report

**What.** An officer's token could send abroad whatever `held-back list` showed. That included repeats that their senders had marked home-only before release 0.3.0.

**Found by** a model that compared the documents.

**Cause.** The route was opened to officers for the repeats that are held after a loss, and nothing limited them to those.

**Fix.** An officer lists and releases only what is held after a loss. The rest needs an operator.

**Test.** `TestTheOperatorReleasesWhatWasHeldBack`.

**Cost.** None.
