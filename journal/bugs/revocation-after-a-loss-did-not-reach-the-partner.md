# A revocation after a loss did not reach the partner

**Found by** a model, as a tester of the operator's tools.

**How it showed.** A stolen phone's all-clear crossed after the last backup. Home lost its disks, restored, and revoked the phone as the runbook says. The partner went on showing the bridge as clear: for about 3 s over a link, and for good after a drive that went one way.

**Cause.** A source that has shared nothing is revoked under an alias, so that its name stays at home. Home took "no shareable record is held" for "none has crossed".

**Fix.** A network that has had a loss, or suspects one, revokes by name.

**Test.** `TestASourceThatIsRevokedAfterALossIsRevokedByName`.

**Cost.** In such a network, partners learn the name of a revoked source even if all its reports were home-only.
