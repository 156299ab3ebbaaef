# A bundle was clear beside a twin's shareable closure

**What.** `road/a1` was open and `road/A1` closed. After one home-only report on `road/A1`, the default bundle and PROV of `road/a1` were clear, while the partner queued it.

**Found by** a model acting as a tester, on running programs.

**Cause.** They read twins with their home-only reports, and then left out any doubt that was marked home-only.

**Fix.** They also read twins as a partner has them, as exports do, and that doubt comes first.

**Test.** `doubts` `TestAFileForAbroadHeedsATwinThatAlsoHasHomeOnlyReports`.

**Cost.** If a home-only report ends the twin's closure, the bundle is queued as the partner's fact is, and does not say that home's is not.
