# Warnings that could not be checked were refused, or held for good

**Found by** two models acting as testers, on the real program.

**How it showed.** While answers were unconfirmed, a closure that cited a report was not saved, and a held repeat never reached the partner. A bulletin's closure was refused while a linked id's partition was down, though its withdrawal crossed. A held telling was released though its bulletin was home-only under a linked id. In a group of over 16 ids, a retelling crossed.

**Cause.** Only some warnings were held, nothing said why, and the release looked only at the warning's own thing. Rows were put off from a list that left out the failed ones. A group that is cut short names only its own id.

**Fix.** Each such warning is held with a second note. The stores take all the looks again every half minute, and then save a shareable twin. Its withdrawal is put off with it, and kept at home if it comes before the twin. A group that is cut short is checked under every id that was reached.

**Test.** `TestAWarningThatNamesAReportIsHeldOnlyUntilTheMajorityIsConfirmed`, `TestAWarningIsHeldWhileALinkedIDsPartitionIsDown` and `TestAHomeOnlyBulletinIsNotRetoldAbroadInAGroupThatIsCutShort`.

**Cost.** Partners get such a warning up to a minute after the outage, and import points do not wait for it. One that speaks of a secret on another thing is checked again for as long as it is stored. A report that cites a held warning stays at home, and so does an early withdrawal.
