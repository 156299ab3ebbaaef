# The documented way to end an all-clear abroad ended the closure at home

**What.** `docs/reference/api.md` told a crew whose closure was kept at home to "also send a shareable report or withdrawal". The withdrawal ended the closure, and another source's older report made the fact clear at home.

**Found by** a model that followed the advice on the real programs.

**Cause.** The advice gave no order, and a crew learns of the keeping only from its receipt.

**Fix.** It now says to send the closure again with nothing that keeps it, or a withdrawal and then the closure again.

**Test.** None: only words changed.

**Cost.** None.
