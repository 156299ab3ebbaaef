# A verdict could depend on the order of its claims

**What.** The properties of order, of tellers' numbers and of pruning passed their 4,000 random facts, and failed about ten times in a million.
Two stores with the same claims could give different verdicts, against P4.

**Cause.** Contradictory crossings can make every claim of a session provably earlier than another. The step then drops none, and returned its list.
But the filter had swapped members as it went, to avoid a branch, so the list came back rotated. The next step took its first member for the highest sequence number.
Mending that alone made seed 268562 pass all three properties.

**Fix.** Filters on sorted lists keep the order, and `keepOrAll` looks before it drops. Seed 28106 failed the property of device clocks for another reason, which was not
traced: steps 1 to 3 were rewritten for rule 2, and that property now holds on a million facts.

**Lesson.** A rare path needs contradictory crossings, several eras and one session together. Run `-seeds 1000000` after any change to the rule.
