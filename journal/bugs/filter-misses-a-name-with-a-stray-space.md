# A filter missed a closure whose name had a stray space

**Found by** a model acting as tester, as a lead.

**How it showed.** `kind=road` lacked `road /3`, and `attribute=status` lacked `status `, with no warning.

**Cause.** Filters ignored only letter case.

**Fix.** A kind or attribute also passes in its folded form.

**Test.** `query` `TestAFilterFindsAClosureWhoseNameHasAStraySpace`.

**Cost.** One more look at each kind or attribute that fails a filter; not measured.
