# Lists kept a closed linked bridge clear

**What.** With four or more stores, a closure of a linked id was confirmed while somebody listed. Lists and exports then showed the bridge as clear at some stores, until something else was written. A single read showed it closed.

**Found by** a model acting as a tester.

**Cause.** A store added its own later versions to a list's cut, and noted the rows that it had copied from other stores as good for those. The other stores had judged them for the cut as it began. The next list had just the later versions, and so never asked again.

**Fix.** Rows are noted as good only for the versions with which a list began. [Shared rounds](../shared-rounds.md#two-wrong-answers) has the other option.

**Test.** `TestEveryStoreOfFiveListsAClosureOfALinkedIDAtOnce`, which failed three times of three with the old digest. The tester's script then listed 185 closures rightly.

**Cost.** A list that follows a write asks other stores for labels once more.
