# A row that changes twice in a cut keeps its first change's age (open)

**What.** In a cut, only the partner loads the list in which a row turns to full, with a new time. A crew then says open. The row turns to closed under that time, and is loaded here. The fact is settled open, in no queue.

**Found by** a model that tested the clients on the real programs. Its random stories, run again with cuts, met this twice in 19,780 checks.

**Cause.** A changed row is [dated by its list](untouched-row-kept-a-closure-old.md) only if the feed has another value for its time. This side has none. The same happens with no cut, if nobody loads the list between.

**Why it was left open.** The file, and all that this network holds, are just as they would be if the row had closed at its own time. Then the crew's open is right. To doubt every such row would queue each reopening that is seen between a row's time and its list's. Only a list after the merge could tell, by saying the warning again; that was not tried.

**Test.** `unseen-change-keeps-its-rows-age`, in "a row changes twice under one time" of `TestListsThatAreLoadedInACut`.

**Since.** Mended: every such row is doubted, at the price described here. See [a list reports once, and doubts the rest](../lists-and-doubts.md).
