# A citation took a home-only report's id, or its source's name, abroad

**How it showed.** A shareable report on a road cited a home-only one on a bridge, and the partner held the citation. So did a
withdrawal, under another witness, by a source that had only ever reported home-only.

**Cause.** A record was checked only against its own thing's history, and a withdrawal only against the claim that it took back.

**Fix.** A citation that its own thing does not hold is looked for among every partition's home-only records. That reads them all, once
for the batch. Repeats are not treated so: they often arrive before their originals, and each such batch would ask every store.
A withdrawal of nothing is like all that its source has said of the thing.
