# The summary of a partner that had not upgraded hid a closure

**What.** A crew's log was typed in out of order at a network that ran `46fe55e`. On its summary the upgraded partner showed "open" in no queue. On the records the bridge was contested.

**Found by** a model acting as a tester, checking an upgrade.

**Cause.** Rows of rule 2 leave out a replaced closure that rule 3 weighs. Only another treaty made rows count as lacking entries.

**Fix.** A basis begins with the rule's version, and rows of another rule do not suffice.

**Test.** `TestRowsOfAnotherRuleDoNotSuffice`.

**Cost.** While such a summary stands, its harmless facts are queued as `incomplete-summary`.
