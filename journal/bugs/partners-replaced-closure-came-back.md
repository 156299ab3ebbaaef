# A partner's replaced closure came back over the newest list

**What.** A clerk left a row's time alone. A partner loaded it as closed, and this network as closed and then open. It was settled as closed until one more list came.

**Found by** a model acting as a tester.

**Cause.** [A reopening was sent with no known age](redated-closure-outlasted-newer-lists.md) only if the partner's closure still stood. Otherwise it kept the row's time, and step 4.6 spared that closure as provably later.

**Fix.** The store tells the importer the latest time that any of a partner's warnings was given, standing or not.

**Test.** In `TestNoMishapDropsAClosure`, "a partner's old closure does not come back over the newest list".

**Cost.** As for that fix.
