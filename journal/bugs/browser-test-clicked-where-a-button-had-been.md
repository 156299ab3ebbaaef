# A browser test clicked where a button had been

**What.** `TestPages` waited in vain for the error of a treaty's preview, once, and so failed a whole run of the checks.

**Found by** the checks.

**Cause.** The test measured a button and pressed the mouse in two calls to the browser. The table of versions, above the button, arrived between them and moved it. A model repeated this by delaying each answer by up to 120 ms: 4 presses of 60 missed.

**Fix.** A press that would reach another element is held back, and aimed again. After three misses the test fails, so a button that is covered or disabled still fails it.

**Test.** With the same delays, all 60 previews showed their error.

**Cost.** None.
