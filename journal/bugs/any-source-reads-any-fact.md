# Any source could read any fact

**What.** A source of the lowest level saved a ruling that counted for nothing, withdrew it, and was answered with the fact's value, home-only or not.

**Found by** a model acting as a tester, on running networks.

**Cause.** A withdrawal skipped the treaty's mandate, and every answer had the verdict. The 404, the 409, `shares`, and the refusal of a misfit ruling in a batch each gave away a bit more.

**Fix.** Only roles that may read get the verdict. An empowered source is told whether its ruling holds, and no value but its own. At first it was told nothing, which hid a reopened ruling from its author and broke programs that check `rule`. The mandate is checked before the fact is read. For a source that is neither, a withdrawal is worked out from its own records alone. One that the treaty empowers still learns from a 409 that its ruling would overrule something, which it must.

**Test.** `TestRulings`, under "the powerless" and "together".

**Cost.** A source that rules no longer gets the fact's sentence, or a value other than its own. It needs an officer's token for those.
