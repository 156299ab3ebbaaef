# A partner that was slow to show a key held up a third network

**What.** A member could stop a store from importing another member's records, for a minute for each block that it sent. Found by reading;
`TestAPartnerThatIsSlowToShowAKeyHoldsUpNoThirdNetwork` shows both ways.

**Cause.** A block with an unknown key makes the importer ask its sender for documents, and the sender need not answer. Meanwhile the block held
two things that all partners shared. One was the claim on its span, taken before anything was verified, so it could lie in anyone's log. The
other was its share of the 32 MiB that may be fetched and not yet stored.

**Fix.** All checks that can wait for a sender are over before a span is claimed. Only the check for forks and the copying to replicas run under
the claim. Each partner has 32 MiB of its own.
