# An answer counted a new member's reports, and had no import point for it

**What.** Just after a third network joined, a status counted its observations but had no entry for it under `imports` (P5).

**Found by** the simulation, in 8 of its first 800 seeds, all with a late joiner.

**Cause.** The store that took the request had not yet heard of the new treaty. It passed the query to replicas that had, and
then labelled their answer from its own, older list of partners.

**Fix.** The label covers every partner that either the asking store or the answering replicas know.

**Two more ways in**, each about once in a thousand seeds. A store that was cut off while the treaty was published got the new
member's blocks by repair, seconds before gossip brought it the treaty. Refusing such blocks closed that one, but not the next: a store
that restarted without its file of documents. So that refusal was taken out again, and an answer now names every origin that its partitions hold.
