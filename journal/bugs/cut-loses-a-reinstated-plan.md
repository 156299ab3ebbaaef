# A cut lost a plan that had been put back

**What.** In a cut, one side loaded an edition that put a planned closure off. The other loaded a newer one that had it back. After the merge the road was clear past the start.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The newer list changed nothing that its loader could see, so it reported nothing. The rule did not take a later end for a lifting.

**Fix.** An edition that an overlap hides puts off no end that the one before it stated. To drop that edition was rejected, since the next list would then report its value as news.

**Test.** `TestAnUnseenEditionPutsOffNoStatedEnd` in `internal/model/verdict/unseen_test.go`.

**Cost.** A plan that was truly put off in such a cut still makes its road overdue at the first time, until the list changes it again or a report follows.
