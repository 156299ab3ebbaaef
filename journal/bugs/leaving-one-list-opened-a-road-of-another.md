# A road that left one list was opened, though another list closed it

**What.** It happened if the two lists were loaded on either side of a cut, had the road under two agreed ids, or were loaded out of order.

**Found by** a model that tested the released programs from outside.

**Cause.** The importer looked only at what its own network held, under one id, at that moment.

**Fix.** The rule takes an outside feed's leaving for a withdrawal beside a graver list. The recall reads the agreed ids. A list that is loaded late is confirmed as of the leaving.

**Test.** `TestListsThatAreLoadedInACut`, `TestAListLeansToCaution`.

**Cost.** A recall also reads the partitions of its things' linked ids.
