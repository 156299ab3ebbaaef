# A list that was saved as the link failed held nothing back

**What.** A store heard its partner, saved a list, and lost the link before it crossed. The partner loaded an older edition, and after the merge a shelter that the newest list lacked was open.

**Found by** a model that was fixing lists in a cut.

**Cause.** To hear a partner was taken to mean that the list would reach it.

**Fix.** The store asks the partner for its import point each second, until that has passed the list. If the link breaks first, or after 15 s, it signs a statement that reaches as far as the list and no further. Still open: the store keeps this in memory, so it is lost if the store dies in those seconds too. To wait in the import would add some 3 s to each.

**Test.** `TestAListThatIsSavedAsTheLinkFailsHoldsAnOlderOneBack`, `TestAListThatHasCrossedHoldsNoNewerOneBack`.

**Cost.** One more call on links, for some seconds after each list of an outside feed. A partner that lacks the call is only listened for.
