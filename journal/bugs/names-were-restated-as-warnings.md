# Names and times were said again as warnings

**What.** Each unchanged list saved every name, description and time again, once in each window.

**Found by** a model acting as a tester.

**Cause.** Free text is unlisted, and whatever is unlisted was taken for a warning that an older all-clear might end.

**Fix.** A time, or text that has no hazards, is not said again or redated if its attribute has no all-clear.

**Test.** In `TestNoMishapDropsAClosure`, "names and times are no warnings to say again".
