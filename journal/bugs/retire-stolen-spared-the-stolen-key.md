# `node retire --stolen` succeeded, and spared the stolen key

**What.** A store had once had a routine change of key. When its machine was stolen, the operator retired it without first rekeying it. The command said that one key was retired, and the thief's went on working.

**Found by** a model, testing the operator's tools.

**Cause.** The command spares the key in use, and refused only if it found nothing to sign. It found the long-retired key to mark as stolen.

**Fix.** It refuses unless it ends a key that still works. To mark only a retired key, the operator says `--earlier`.

**Test.** `TestCommandsThatShutOutFailOrTakeEffect`.

**Cost.** Marking a key as stolen after `node replace`, or after a plain retirement, needs that flag.
