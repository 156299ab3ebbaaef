# A former site confirmed reports that never arrived

**What.** A network was restored onto stores that were all new. Power returned to the old site, which confirmed 50 closures. The new site and the partner showed the bridges open for good, with no alarm.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The old stores knew no new address, and nobody asked them for anything.

**Fix.** The network asks each former machine that runs for copies of its reports, and pages. It still tells it nothing. A copy in a test room is made by the same commands, and would stand the real network down.
Two signs of being the real one were weighed and dropped: a link to a partner, which a copy can win and a storm takes away; and a start after the loss, which a site that was only cut off lacks.
A machine that has had a loss of its own sends nothing, since old machines may have become the test room.

**Test.** `TestWhatAFormerSiteConfirmsArrives`, `TestNothingIsFetchedFromACopyOnFormerMachines`. What is left is `former-site-serves-until-told`.

**Cost.** The look at a former machine carries the map. While one serves, it makes up to 256 calls a second. Its reports come up to 20 s late at first, and then about a second.
