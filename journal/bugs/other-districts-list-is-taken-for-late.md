# Another district's list was taken for a late one

**What.** Two officers loaded unlike snapshots under one name. None of the older one's 20 closures was saved, and it exited 0.

**Found by** a model acting as a tester, on running programs.

**Cause.** Lateness was decided before likeness.

**Fix.** A late snapshot has the same test of likeness, against the things that the feed lists.

**Test.** `TestTheNewestListWins`, "another list is not taken for a late one".

**Cost.** A list that is truly late, and has next to nothing that its feed ever had, now fails where it exited 0. Nothing is sent either way.
