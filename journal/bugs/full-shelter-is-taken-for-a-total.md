# A full shelter was taken for a total

**What.** All Saints, with 0 beds, kept its 40.

**Found by** a model acting as a tester, on running programs.

**Cause.** Any name of "all" and a word could be a total, and 0 is the sum of any zeros.

**Fix.** A row with a state or other words is no total. "All" must be followed by a noun such as "sites". Where "total" does not end the name, zeros prove nothing.

**Test.** `TestNoRowIsLostOrMisread`.

**Cost.** A total like "All wards" is now a thing. One like "Total Wine", with only numbers that are each the sum of the other rows, is refused.
