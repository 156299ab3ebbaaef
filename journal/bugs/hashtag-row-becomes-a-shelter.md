# A row of hashtags became a shelter

**What.** The HXL tags under a header were reported as a thing.

**Found by** a model acting as a tester, on running programs.

**Cause.** Nothing knew of them.

**Fix.** A row of only such tags is passed over, and counted.

**Test.** `TestNoRowIsLostOrMisread`.

**Cost.** None known.
