# One page of a map layer exhausted memory

**What.** A page of 12 features took a store past 512 MiB, where things had outlines of 0.9 MB and 20 facts each.

**Found by** a model acting as a tester, on stores with `--memory 256MiB`.

**Cause.** Each worker kept a page's number of rows, each with its shape, and the page was cut to its bytes only afterwards.

**Fix.** It is cut as it fills.

**Test.** `TestASetOfLargeItemsKeepsWhatFillsItsRoomAndOneMore`.

**Cost.** Not measured.
