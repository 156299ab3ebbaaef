# In one message, "open" beat a closure that nothing ordered it after

**What.** A message had "closed" at 09:00 and "open" with that date alone, or both at one time. The road was settled open.

**Found by** a model acting as a tester, on running programs.

**Cause.** Rows were numbered by their noon, and then by their place in a list whose direction was not known.

**Fix.** As [in a file](unordered-rows-of-one-file-hid-a-closure.md), the most cautious of the rows that may be the newest is taken last. All are still sent. To send the others in doubt
would need no treaty, but would contest every list of samples that has one time, and spend a boot on each.

**Test.** `TestOfAMessagesRowsThatNothingOrdersTheMostCautiousIsLast`.

**Cost.** A list with no times that ends in an all-clear shows its closure until the next message. An agent that has never fetched a treaty keeps the list's order.
