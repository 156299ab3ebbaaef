# A backdated report is marked

The mark stays. [One test of order](devices.md) has since replaced the widening of stamps, and the waiting for partners.

**Problem.** The rule takes a boot's reports in the order of their numbers, which is the order of telling. That is the order of seeing too, unless a report gives its time by an age or a date.
A closure stamped 0 to 60 and a higher-numbered "open" stamped 28 to 34 are either a closure that came late, or an all-clear that was seen first. The stamps cannot tell which. Four fixes each mended one route.

A model weighed these:

| Option | Result |
| --- | --- |
| Ask for proof of every all-clear | On paper. Two reports of one batch are never provably apart, and a late or retried closure would contest each reopening. |
| Widen the all-clear's stamp against what is saved | Built first. It missed a closure that was saved second, one that a backdated closure had superseded, and dates. It also once [cost a warning its weight](bugs/aged-warning-loses-to-a-stale-all-clear.md). |
| Put backdated reports in a boot of their own | On paper. The boot is part of the id, so a retry across the upgrade would count twice. |
| **Store one bit, and let the rule read it** | Chosen. |

The bit is the top one of the confidence, which every format already carries as a whole byte, and where values above 100 were kept for a later format. It is left out of the id.

A backdated report never supersedes a plain one, even with proof. Otherwise pruning would not be transitive: the plain one may be all that supersedes a closure which has yet to come.

Between two backdated reports, proof is too much to ask. A sensor that dates its reports by a slow clock never gives it, so each of its reopenings would be contested, and its reports would pile up.
There the higher number wins if neither of its bounds, nor its reading, is the earlier. An all-clear with an age that is itself held back for longer than that age can therefore still end a closure that has both an age and an old token.

**Cost.** A crew whose clock is not `steady`, and whose all-clear has an age, leaves its own closure contested until a report that is plain or provably later. A dated report now always waits for the barrier that gives a retry its stamp.
Reports that earlier releases saved have no mark. Speed was not measured.

## The barriers around an all-clear stay

[They](home-only-derivations.md#an-all-clear-that-its-withdrawal-overtook) mend another fault: the withdrawal that ends the all-clear is home-only, so the partner's rule never sees it. No rule can do that work.
Sending a bare twin of every such withdrawal would need no barrier, but would tell the partner of each thing, attribute and source that has a home-only report.

## A partner that has not upgraded

`46fe55e` reads the bit as a later format, so [it lost marked closures](bugs/old-partner-cannot-read-a-backdated-closure.md). A model found no other place for the mark: all else in a row is in the id, or has a meaning there.
Never marking a warning would bring back the notebook's fault for good, and contest each reopening by a sensor with a slow clock. So a warning goes plain only until every partner has signed that it reads marks.
A treaty's signature says so, so that only a network which has upgraded needs a further document.
