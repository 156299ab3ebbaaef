# The next shift's list was refused after an upgrade

**What.** A list with 11 of its feed's 12 things was refused as another list.

**Found by** a model acting as a tester, on running programs.

**Cause.** The claims that were left from an earlier release were taken for a colleague's whole list, even when only one was left.

**Fix.** They count as a list apart only until a whole list, no older than they are, has had or ended them.

**Test.** `TestTheNewestListWins`, "last-claim". "apart" shows that two lists are still kept apart.

**Cost.** None known.
