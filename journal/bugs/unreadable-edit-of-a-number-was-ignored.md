# An edit of a number that could not be read was ignored

**What.** An export's `number` was edited to `85,5`. The row passed for untouched.

**Found by** a model acting as a tester.

**Cause.** Only a number that parsed was compared with the value.

**Fix.** Any other is a wrong row, unless it is the exported number with a decimal comma.

**Test.** `TestEditsOfExports/a_number_that_cannot_be_read`.

**Cost.** None.
