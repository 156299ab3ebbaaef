# Retries could stay on a dead connection

**What.** Not seen on running programs. Over HTTP/2 an attempt that timed out left its connection to the next.

**Found by** a model, reading the code.

**Cause.** The default transport sends no pings.

**Fix.** Each attempt has a connection of its own.

**Test.** `TestEachAttemptHasAConnectionOfItsOwn`.

**Cost.** One handshake for each message.
