# A home-only ruling of "closed" gave an all-clear abroad

**Found by** a model acting as tester, on real processes.

**How it showed.** A crew said open, an officer ruled open, and a passer-by's closure reopened the case. The officer then ruled closed, home-only. The partner went from contested closed to settled open.

**Cause.** The home-only ruling took back the ruling of "open". The passer-by's closure was too weak to hold alone, and had shown only because it reopened that ruling.

**Fix.** Nothing is taken back if the shareable inputs would then give a less cautious value than they do now.

**Test.** `TestRulings/what_is_reopened_abroad`. **Cost.** One more trial for such a ruling. The fact stays queued abroad.
