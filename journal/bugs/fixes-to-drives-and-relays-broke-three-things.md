# The fixes to drives and relays broke three things

**Found by** a model, as a tester of those fixes. No release had these bugs.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Every drive to a decliner on `ef412895` failed, and moved no import point. | The maker left the declined kind out, and the older importer still counted it as owed. | The maker's filter is deleted. The importer has its own. |
| A hub that had declined meters, and restarted in a cut, dropped from a drive those that it carried for a county. | What neighbours need is only in memory. | Until some neighbour has answered, a drive's declined kinds are kept if another member may want them. |
| A newcomer beside a sharing rule had `import_stalled` for good, while every report arrived. | The alarm watches a partition's oldest goal, which listed logs that only ever come as copies. | A goal is dropped once a newer one is met. |

**Test.** `TestAHubThatRestartsInACutStillTakesFromADriveTheKindThatItCarries` for the second. The first and third were shown only by the tester's scripts, which now pass.

**Cost.** A drive carries kinds that its reader has declined. A decliner that restarts in a cut keeps them, labelled as out of date.
