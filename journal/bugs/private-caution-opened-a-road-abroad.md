# A home-only ruling of "closed" gave an all-clear abroad

**Found by** a model acting as tester, on real processes.

**How it showed.** A crew said open, an officer ruled open, and a passer-by's closure reopened the case. The officer then ruled closed, home-only. The partner went from contested closed to settled open.

**Cause.** The home-only ruling took back the ruling of "open". The passer-by's closure was too weak to hold alone, and had shown only because it reopened that ruling.

**Fix.** A ruling of the all-clear is not taken back if it has been reopened, and the fact would be clear without it.

The first fix kept any ruling whose loss made the value less cautious. A second model showed that an "open" then came back over a crew's restriction, once the passer-by withdrew.

**Still open** (`all-clear-outlives-a-kept-closure`). The weak closure may be the partner's, and unknown at home. The partner then shows what it would with no ruling at all. To keep the ruling whenever the reports are clear would mend that, but it would stand alone once they were withdrawn. That was weighed on paper.

**Test.** `TestRulings/what_is_reopened_abroad`. **Cost.** One more trial for such a ruling. The fact stays queued abroad.
