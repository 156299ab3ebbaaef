# A backup or export waited for ever on a frozen store

**Found by.** Three models acting as testers, each by itself.

**How it showed.** The sending store was paused, and the command had neither finished nor failed after 3 minutes.

**Cause.** A stream that won its round was no longer under any timeout.

**Fix.** A read of any stream fails once it has waited twice the client's timeout. Probing the store was no answer, since one connection can fall
silent while the store is well.

**Test.** `TestADownloadFromAStoreThatFallsSilentEnds`.

**Cost.** A download from a store that sends nothing for 60 s now fails, though it might have gone on.
