# A retry that listed its citations otherwise counted twice

**What.** A retry with `"cites": []` for none, or with a list of one for a bare citation, got a second id.

**Found by** a model that tested the released programs from outside.

**Cause.** An id covers the bytes of its citations.

**Fix.** An empty list is saved as none. A single citation is saved as it was sent, so the store first looks for the report under the other form.

**Test.** `TestARetryThatListsItsCitationsOtherwiseKeepsItsID`.

**Cost.** A batch in which some report has just one citation takes one more read. Imported lists are spared it.
