# A home-only ruling eased a contested value abroad

**What.** A crew said 20 t, an officer ruled 40 t, and a passer-by's 3 t reopened the case. The officer ruled 3 t, home-only. The partner went from contested 3 t to settled 20 t. So did closed to restricted.

**Found by** a model acting as a tester, on real processes.

**Cause.** The home-only ruling took back the first, and the weak report had shown only because it reopened that.

**Fix.** The request is refused, with three ways forward. To leave the first ruling abroad [had been tried](private-caution-opened-a-road-abroad.md): it came back once the passer-by withdrew.

**Test.** `api` `TestRulings/what_is_eased_abroad`.

**Cost.** Such a ruling, even a closure, is not saved until its author shares it, shares another, or withdraws the first. That withdrawal eases the partner's value too, but by its author's own act. A weak report that has not crossed [cannot be allowed for](weak-closure-finds-no-ruling.md).
