# A dated withdrawal takes a newer report's place

**What.** A withdrawal dated ten minutes before a closure leaves the closure standing, and takes it off the map. A dated report's place can likewise beat a newer one's.

**Found by** a model acting as a tester, on running programs.

**Cause.** Places go by the ends of stamps, and a dated report's stamp can end at its arrival.

**Fix.** [The date counts](../places.md#a-backdated-reports-place), within the stamp.

**Test.** `field` `TestAWithdrawalTakesTheOlderPlacesAndNoOthers`; `picture` `TestAThingIsWhereItsBestReportSays`.
