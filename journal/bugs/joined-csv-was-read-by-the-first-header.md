# Joined files were read by the first header

**What.** The second had two columns in the other order. Only its header was a wrong row, and with `--skip-bad-rows` a full shelter showed its capacity as free beds.

**Found by** a model acting as a tester.

**Cause.** Only an identical header was known for one.

**Fix.** A second header in another order refuses the file, in CSV and workbooks.

**Test.** "joined, in another order", in `TestNoRowIsLostOrMisread`.
