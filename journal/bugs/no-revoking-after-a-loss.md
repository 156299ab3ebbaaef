# After a loss, nobody could be revoked

**What.** The manual said to revoke again, before ending a loss, whoever had been revoked. While the loss was open that got a 503, and after `accept-loss` a 404.
The token worked again as soon as the loss ended. Separately, a restore whose documents were damaged ended the loss, with the revocations left out.

**Found by** reading the manual's steps against the code, and reproduced by `TestANameCanBeRevokedThoughItsEnrolmentIsLost` and `TestABackupWhoseDocumentsAreDamagedEndsNoLoss`.

**Cause.** Revoking first looks the name up, to catch a misspelling. But a token is checked by its signature, so it outlives its enrolment. And the client sends a backup in
parts, of which the last ends the loss, with no knowledge of the others.

**Fix.** Once a network has had a loss, any name can be revoked or retired, and the command says when it could not find it. Each part of a restore says whether anything before it was left out.
