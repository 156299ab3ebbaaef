# `node list` called a dead store "in use"

**Found by** a model, in the code.

**How it showed.** The list gave no sign that a store was down.

**Cause.** A node's state came from the maps alone.

**Fix.** The command also gathers the alarms, and adds "not answering".

**Test.** `cmd/entente`, in `node_test.go`.

**Cost.** The command waits for nodes that are silent.
