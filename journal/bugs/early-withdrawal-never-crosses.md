# A withdrawal that overtook its report never crossed

**What.** A model acting as tester found it. A crew with a home-only note on a bridge withdrew an "open" that was still on its way. The "open" crossed, and the withdrawal did not.

**Cause.** A withdrawal of nothing was taken to be like all that its source had said of the thing.

**Fix.** It is judged by its own fact. If that keeps it at home, a late report that gives no warning stays there too.

**Test.** `homeonly` `TestWhatIsKeptOnEvidence`.

**Cost.** It caused [a leak](misspelt-withdrawal-names-a-secret.md), and left [a false all-clear](late-all-clear-crosses-without-its-withdrawal.md).
