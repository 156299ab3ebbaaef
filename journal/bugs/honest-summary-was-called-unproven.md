# An honest summary was called unproven

**What.** While a summary stood, its origin revoked a source whose "open" had set a closure aside. The importer's stores restarted. When the history came they raised `summary_unproven` against the honest partner.

**Found by** a model acting as a tester, on real processes. [An earlier fix](silence-under-another-policy.md) caused it.

**Cause.** A restart forgets the summary's policy, so it was made again under today's, which frees a hazard that it had rightly left out. A stricter treaty did the same.

**Fix.** A hazard is missing only if the records also give it under the treaties that the summary names, with none of the origin's revocations.
Excusing what a later summary told of would not do: there may be none, or the hazard may have ended by then.

**Test.** `TestALaterPolicyAccusesNoHonestSummary`.

**Cost.** Under a policy that the importer does not have, a liar can leave out unnoticed a hazard that one of its revoked sources had set aside.
