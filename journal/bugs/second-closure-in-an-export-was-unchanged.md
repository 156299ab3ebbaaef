# A second closure in a loaded export counted as unchanged

**What.** A bridge closed, reopened and closed again. The export with the second closure was loaded in a cut, and the bridge stayed settled open, in no queue.

**Found by** a model acting as a tester, with `entente import`.

**Cause.** A row was compared with the loader's last repeat by its value alone. That repeat named the first closure, which had ended.

**Fix.** A warning with a later time is repeated again.

**Test.** `TestNoLoadedExportDropsAClosure`, "a second closure".

**Cost.** One weightless report for each warning that was given again between two exports.
