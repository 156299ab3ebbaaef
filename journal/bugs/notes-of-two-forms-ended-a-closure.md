# Notes in two forms ended a closure that had an age

**What.** A crew said closed, then entered two earlier sightings of open, one by age and one by date. The bridge was settled open.

**Found by** a model acting as a tester of that day's changes to the rule.

**Cause.** The dated note outdid the closure, since its stamp ends at its arrival. The other note's reading hid that the closure read later.

**Fix.** Where backdated reports have a reading, only superseding a graver report puts it out of sight.

**Test.** `TestNotesOfTwoFormsEndNoClosureWithAnAge`.

**Cost.** None known.
