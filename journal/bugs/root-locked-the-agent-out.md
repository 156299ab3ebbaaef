# One command by root stopped an agent from accepting reports

**What.** After an upgrade, `sudo entente field status` made `agent.spare`, which the service's user could not open.

**Found by** a model acting as a tester of [the second copy](outbox-had-one-copy.md).

**Cause.** A new file belongs to whoever makes it. So did a database that root had rebuilt or upgraded.

**Fix.** After each transaction, root gives the agent's files to the owner of `agent.lock`, who enrolled the folder.

**Test.** `TestRootLeavesTheServicesFilesItsOwn`.

**Cost.** None.
