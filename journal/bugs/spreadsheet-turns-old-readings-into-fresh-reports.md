# Spreadsheet turns old readings into fresh reports

**Found by** a model acting as tester, on real processes.

**How it showed.** A spreadsheet rounded an untouched reading, which then loaded as the officer's fresh report, over the gauge's newer one.

**Cause.** The row's checksum covers every digit and space.

**Fix.** CSV exports write long numbers, and text with a space at an end, after an apostrophe. A cell that was cut short is a wrong row. Files exported earlier are not protected.

**Test.** `TestEditsOfExports` in `internal/importer`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
