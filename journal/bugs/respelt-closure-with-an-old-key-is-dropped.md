# A closure with an old key was dropped after another spelling of its fact

**What.** A sensor said `closed` of `Status`, `open` of `status`, and `closed` of `Status` under its first key. The last was never sent.

**Found by** a model acting as a tester, on running programs.

**Cause.** The agent remembered the two spellings as two facts, so the closure seemed to be still the last word.

**Fix.** It folds a fact's kind and attribute, as a store does.

**Test.** `TestAKeyThatComesAgainAfterAnotherSpellingOfItsFact`.

**Cost.** None.
