# A late close took away the next dialog

**What.** On a crowded machine, the dialog for a second file about a thing vanished, or never opened.

**Found by** `TestTheConsoleShowsWhoGetsWhatAndWhichFactsArePartial`, twice, and traced by a model that read the code.

**Cause.** A browser tells of a dialog's closing in a later task. By then the next file had been asked for in the same element, and the event cleared that.

**Fix.** Each file has its own dialog, and a closing clears only its own.

**Test.** That test, which showed it only under load.

**Cost.** None.
