# An answer called a kind partial and its facts clear

**What.** As a sharing rule arrived, one answer listed a kind as partial beside its import point, and gave its facts as clear.

**Found by** a model that tested the released programs from outside.

**Cause.** Rows were marked under the policy that the read had pinned, and the label was taken afterwards from the present documents.

**Fix.** The policy has the partial kinds, a replica returns them with its rows, and the label is made from those.

**Test.** `TestAnAnswerListsAsPartialTheKindsThatItsRowsMark`.

**Cost.** A reply between stores has the list, if there is one.
