# An older list opened shelters after a cut

**What.** In a cut, one side loaded Wednesday's list and the other Tuesday's. After the merge a shelter that Wednesday's confirmed as closed, and one that it lacked, were settled as open.

**Found by** a model acting as a tester.

**Cause.** A list reports only what it changes, and only the importer knew of the feed's other lists.

**Fix.** [The policy has the times in which both sides loaded a feed apart](../newest-list-wins.md#lists-in-a-cut). In those, an all-clear that the other side's lists do not share is replaced, and queues its fact.

**Test.** `TestListsThatAreLoadedInACut`, `TestALongCutTakesFewStatementsAndOneChangeOfPolicy`, `TestFeedsLeaveRoomForCrossings`.

**Cost.** Two round trips to each partner for each outside list, of at most 3 s each. An overlap, and its end, each have every fact judged again, as a treaty does.
A list that is truly the newer, but not by enough, waits in the queue for the next one. Once such statements have had 4 MiB, an import in a cut saves its list and then fails.
