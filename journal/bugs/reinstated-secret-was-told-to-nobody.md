# A secret that had crossed was reported to nobody

**Found by** a model acting as a tester, on the real program.

**How it showed.** A repeat crossed, by link or on a drive, and was then recalled in a cut. After a cut of over an hour it was reinstated with no alarm. With drives alone it was never reinstated, and the networks' holdings differed.

**Cause.** The note that raises the alarm is closed once import points are an hour past it, which came before the reinstatement. And partners were asked for recalled records only over a link.

**Fix.** A store saves a new note before it reinstates. A partner's drive is looked through for recalled records, and has them unasked, since home's inventory lacks them.

**Test.** `TestAReinstatementAfterALongCutRaisesTheAlarm` and `TestAPartnersDriveReinstatesWhatHasCrossed`.

**Cost.** The original's receipt still cannot warn in a cut. The alarm comes only once the partner has shown the record.
