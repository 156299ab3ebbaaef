# A relayed import point stood still with no alarm

**What.** While a network's answers were `unconfirmed`, its import point stood still everywhere. Its direct partners raised `import_stalled`, and a member that heard of it only through a relay raised nothing.

**Found by** a model.

**Cause.** Only the importer of a direct link watched for a point that stands.

**Fix.** A store also raises `import_stalled` for a relayed member whose inventories keep coming, and have said nothing of some partition for 30 s. A cut ends the alarm, and starts that time again.

**Test.** `TestARelayedPointThatStandsRaisesAnAlarm`.

**Cost.** None. A tester then found [a variant](full-relay-stalled-with-no-alarm-beyond.md): if the relay takes no more of a member's reports, the inventories are not silent, and only the relay raises an alarm. A point that is behind may also be that of a healthy merge, so an alarm would have to watch for progress.
