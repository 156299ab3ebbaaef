# A list that was saved as the link failed held nothing back

**What.** A store heard its partner, saved a list, and lost the link before it crossed. The partner loaded an older edition, and after the merge a shelter that the newest list lacked was open.

**Found by** a model that was fixing lists in a cut.

**Cause.** To hear a partner was taken to mean that the list would reach it.

**Fix.** The store asks the partner for its import point each second, until that has passed the list. If the link breaks first, or after 15 s, it signs a statement that reaches as far as the list and no further. The store saves these lists in `lists-1.json` before it answers, and after a restart takes each for cut off. So a power cut that takes the link and every store loses none.

**Left open then.** If that store is away when the link returns, the older list shows until it is back, or until the next list. Two ways were weighed, and not built. To wait in the import would add 3 to 40 s to each, and only change its exit code. A statement for each list would spend the budget of statements.

**Test.** `TestAListThatIsSavedAsTheLinkFailsHoldsAnOlderOneBack`, `TestAListThatHasCrossedHoldsNoNewerOneBack`, `TestAListThatIsSavedAsTheLinkAndItsStoreFail`, `TestAListWhoseStoreComesBackAfterTheLink`.

**Cost.** One more call on links, for some seconds after each list of an outside feed. A partner that lacks the call is only listened for. A small file is synced about three times for each such list. A hung disk delays an import by 6 s, and a failed one is only logged.

**Since.** Mended for a store that stays away too: the lists are noted in the private lane. See [a list reports once, and doubts the rest](../lists-and-doubts.md).
