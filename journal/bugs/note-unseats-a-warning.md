# A note of an older, graver hazard ended its device's warning

**What.** A crew reported a flood, and then noted that the road had been closed 90 minutes before. A patrol's all-clear from between the two was shown: queued if the flood had no time token, and in no queue if it had an old one.

**Found by** a property test, and the second case by a model that fixed the first.

**Cause.** A report outlasted backdated ones only if it was graver. Here the note replaced it, and the patrol answered the note.

**Fix.** A warning that ends over 10 s after all its higher numbers is flagged `reads-later` if those are all backdated, so it holds.

**Test.** `verdict` `TestANoteOfAnOlderAndGraverHazardUnseatsNoWarning`. The drill's model follows the rule.

**Cost.** The fact is queued while the two warnings differ.
