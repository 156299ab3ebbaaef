# A restore onto stores that were all new could not be made

**What.** A network lost its site, and started three new stores under a map signed offline. Each answered `restore` and `accept-loss` with 503, for good.

**Found by** a model, testing on the real programs.

**Cause.** A store that no map in use names refuses every request. The new map could come into use only by the old stores, or by those two requests.

**Fix.** A store that is in a map which has yet to begin serves those two. A file is encrypted to such stores too, so that `--keys` reaches them. One that has been drained still serves nothing.

**Test.** `TestARestoreOntoStoresThatAreAllNew`.

**Cost.** With every old store out of reach, the operator's word is all that shows them to be gone, and a revoked operator's token counts if the folder lacks its revocation.
