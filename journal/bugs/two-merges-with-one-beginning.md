# Two merges had one beginning

**Symptom.** About one run in twenty of the deployment guide never listed a merge with its new partner.

**Cause.** A merge is named by its partner and its beginning. One look opened and ended the new partner's first merge, and began the next, since the link was down.
If the link came up just then, that one too began at the last look. Its entries were taken for late ones of the first, which had ended with no records.
The first guess, that a merge could end at the import point from before a short cut, was wrong: the link's `merging` prevents that.

**Fix.** A partner's merge begins no earlier than its last one ended.

**Test.** `TestANewPartnerWhoseLinkComesUpDuringALookHasAMerge`.

**A second fault in the same look.** The first merge was ended at checkpoints taken after the link had been seen down, by when it could be back. Part of the backlog then counted to that merge or to none, and the newest listed 18 of 60 roads.
Now one set of checkpoints ends the first and begins the next, and only if the link is still down afterwards. `TestAShortCutSplitsNoBacklogBetweenTwoMerges` shows it.
