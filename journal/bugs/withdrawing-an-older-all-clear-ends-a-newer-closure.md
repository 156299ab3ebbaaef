# Withdrawing an older all-clear ended a newer closure

**What.** A crew said `closed`, then `open` of an hour ago, and withdrew that with a typed time. The closure was ended too, and an older `open` was settled.

**Found by** a model acting as a tester, on running programs.

**Cause.** The agent took a boot's highest number for what stands in it, and its withdrawal ends the whole boot.

**Fix.** A boot's word is the one that was seen last. The store answers `/v1/reported/fact` by judging each boot alone.

**Test.** `TestReportsThatAreToldOutOfOrder`.

**Cost.** None.
