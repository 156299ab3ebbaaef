# A refused ruling left its plan for a later request

**What.** A ruling was refused because its reason had a home-only id. Once the fact had a home-only input, the reason would have stayed at home, but the same request still got the 400.

**Found by** a model acting as a tester of [the fix](two-tries-make-two-rulings.md) that caused it, on real processes.

**Cause.** The tries agreed on a plan before its words were checked.

**Fix.** A plan is checked before it is proposed. Another try's plan is checked again when it is taken up.

**Test.** `api` `TestRulings/a_request_after_its_refusal`. **Cost.** None.
