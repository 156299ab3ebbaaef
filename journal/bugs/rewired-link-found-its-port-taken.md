# A rewired link found its port taken

**What.** A model ran the fault drill on seed 9114, alone in a network namespace. It stopped with "open link entrance: address already in use", just as gateways were being restarted.

**Cause.** Inferred, not traced: the lab closes a link's listener and opens another on its port, and a child between its fork and its exec has a copy of the old socket.

**Fix.** The listener is shut down before it is closed, which ends it for every copy.

**Test.** `linksim` `TestAClosedLinksPortIsFreeWhileAChildHoldsItsSocket`, which gives that error without the fix.

**Cost.** None. Only the lab uses it.
