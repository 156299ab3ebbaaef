# Ids that were parted after a restore were joined again

**Found by.** A model acting as tester, on real processes.

**How it showed.** A partner handed back a lost `same`, which beat a newer `apart`. One bridge's "open" then ended another's closure.

**Cause.** A statement's generation was one more than the highest held, and a word that seemed to stand was not saved.

**Fix.** The generation is at least that of the date and the last loss. Only a `same` that has stood since that loss is left out.

**Test.** `store` `TestTheLastConfirmedChangeStandsWhateverIsDelayedRetriedOrRestored`.

**Cost.** A repeated `apart` or `undo` saves two more records. Older partners read the generations as they are.
