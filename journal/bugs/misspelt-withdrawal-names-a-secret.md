# A misspelt withdrawal named a home-only thing abroad

**What.** A warden's only report on a refuge was home-only. Its withdrawal said `state` for `status`, and crossed.

**Found by** a model, which saw that a test of this had gone with [an earlier fix](early-withdrawal-never-crosses.md).

**Cause.** That fix judged a withdrawal of nothing by its own fact alone.

**Fix.** If the treaty does not list the attribute, it is judged by all that its source has said of the thing. A slip in the thing's own name gives another thing, and nothing held says which was meant.

**Test.** `homeonly` `TestWhatIsKeptOnEvidence`.

**Cost.** On an attribute that the treaty does not list, a warning that such a withdrawal overtook crosses without it.
