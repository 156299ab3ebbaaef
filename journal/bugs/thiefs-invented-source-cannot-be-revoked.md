# A source that a thief had invented could not be revoked

**What.** A stolen store key signed a token for a name that was never enrolled. `source revoke NAME --disclose`, as the runbook says, got a 404, and the forged all-clear kept its weight.

**Found by** a model, following the runbook.

**Cause.** A name outside the roster was taken for a misspelling, unless the network had lost data.

**Fix.** Any name can be revoked with `--disclose`. Any can be revoked or retired once a key has been stolen or a node has moved. The command still warns that the name is not in the roster.

**Test.** `TestANameThatWasNeverEnrolledHereCanBeEnded`.

**Cost.** In such a network, a misspelt name gets a warning where it got an error.
