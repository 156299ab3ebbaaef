# A revocation after a loss did not reach the partner

**Found by** a model, as a tester of the operator's tools.

**How it showed.** A stolen phone's all-clear crossed after the last backup. Home lost its disks, restored, and revoked the phone as the runbook says. The partner went on showing the bridge as clear: for about 3 s over a link, and for good after a drive that went one way.

**Cause.** A source that has shared nothing is revoked under an alias, so that its name stays at home. Home took "no shareable record is held" for "none has crossed".

**Fix.** A store revokes by name while it suspects a loss, or cannot tell that every partner has returned what a loss took. The first fix did so for ever after any loss, and a tester showed that it named an informant who was enrolled later.

**Test.** `TestASourceThatIsRevokedAfterALossIsRevokedByName`.

**Cost.** Meanwhile partners learn the name of a revoked source even if all its reports were home-only. A store that lacks some partition of the loss can never tell, and nor can one whose network has had a key stolen.
