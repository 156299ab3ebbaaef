# A later closure in an earlier file was dropped

**What.** A file loaded as of now had a shelter open since Monday. One as of Wednesday, with it closed on Wednesday, was left out.

**Found by** a model acting as a tester, on running programs.

**Cause.** The order of the lists was tested before the row's own time.

**Fix.** Where a row that is left out says nothing, a later sighting that is no less cautious is taken from any list.

**Test.** `TestTheNewestListWins`, "a later closure in an earlier file is taken".

**Cost.** None known. A later all-clear in an earlier file is still left out.
