# An import point passes a revocation

**What.** A stolen device said "open" in a cut, and was revoked. When the link returned for a moment, the partner showed the bridge clear, under an import point later than the revocation. It is open.

**Found by** a model that tested the core on the real programs: with each network's first store down, and with 3,000 revocations on a thin link.

**Cause.** Records and points cross as soon as the link is up. Documents are exchanged apart, by each store in its turn, and nothing holds a point back for them.

**Fix.** None has been tried. The origin could name its governing documents beside each point, and the importer fetch them before it moves that point.

**Test.** `TestAnImportPointPassesNoRevocationThatHasYetToCross`, which is expected to fail.
