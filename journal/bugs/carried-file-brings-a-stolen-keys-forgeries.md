# A carried file brought what a stolen key had forged

**Found by.** A documented limit, which a model listed among the known bugs.

**How it showed.** After `node retire --stolen`, a file with blocks that the thief had sealed still loaded at a partner.

**Cause.** On a link the origin is asked to seal such a block again. A file has nobody to ask, so it was let in.

**Fix.** The origin seals its own again as it writes the file, and the partner refuses the rest. A network still takes back its own from a file,
whatever sealed them, since after a total loss nothing else can bring them.

**Test.** `TestAFileBringsWhatAStolenKeyHonestlySealedAndNothingThatItForged`.

**Cost.** A relay's file no longer brings a third network's blocks that a stolen key sealed. A file written before the retirement must be written
again.
