# A fork in blocks that only overlap went unnoticed

**What.** A block was compared with a held one only if one's span contained the other's, and only at the importer. A second history
got in if its block stuck out at one end, or if its importer lacked the first. It was known, and listed as a limit.

**Cause.** A block is a set, so the records of a part of its span cannot be picked out to compare.

**Fix.** They need not be. Two blocks of one history have at least as many records in common as positions, and containment is the special
case. Each replica that an importer writes to now checks too, and any majority includes one that holds the first history. Equal bodies
are not unpacked.

**Left.** Histories that never meet. Catching those needs contents in frontiers, and replicas cut one log into different blocks.
