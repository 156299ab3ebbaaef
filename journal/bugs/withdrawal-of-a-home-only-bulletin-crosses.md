# The withdrawal of a home-only bulletin crossed

**What.** A model acting as tester found it. It crossed with its note once anyone had told another issuer's bulletin on the fact.

**Cause.** All tellers of all bulletins were one claimant.

**Fix.** Each issuer is one.

**Test.** `homeonly` `TestWhatIsKeptOnEvidence`.

**Cost.** None.
