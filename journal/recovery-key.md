# The recovery key

A lost root key left a network unable ever to change its map, and with its stores gone too, unable to open its backups. The remedy had to work with partners on release 0.2.0,
which follow only a chain of rotations that are each signed by the root before.

| Option | Rival rotations | Why not, or why |
| --- | --- | --- |
| The recovery key signs a rotation, and outranks the root | It takes a network back from a thief. A stolen one overrules every later rotation, its own replacement too, unless there is a second chain with its own rivals | An older partner refuses every node that is certified afterwards. Stores would also have to unsay a rotation that they had followed |
| The root signs a rotation to the recovery key beforehand | First heard wins | That rotation cannot name what is signed later, and must be made again, with the safe open, after each rotation |
| A home-only document holds the root key, encrypted to the recovery key | First heard wins | It fails the case that matters. Rotate after the last backup, and lose the site: the backup gives a root that partners have already left |
| Each rotation holds the new root key so encrypted | First heard wins | Chosen. Whoever knows of a root also holds its escrow, so a partner can hand it back. There is no new kind of document, and older releases pass over the field |

Only the last was built. Pinning a key is itself a rotation, so two pins cannot be rivals in any new way, and replacing a stolen recovery key also replaces the root that it opens.

The costs: the ciphertext is public, so the recovery key alone is the network, as in the first option. It cannot undo a thief's rotation. And the API authority's key is in the escrow,
because every device pins it, and a recovery without it would strand them all. A thief of the recovery key keeps that one.

## The model

`TestRecoveriesAndRivalRotationsFollowTheModel` has three holders of one folder and two partners. The model knows a root as a path of rotations. A recovery succeeds if the files' paths
do not fork, and the longest ends at the key in hand. A partner admits a new gateway, and follows, if its own path leads to that one. The options were weighed before the code was written, and the test after it.

`TestRecoveryGuide` rotates after the backup, so that only the partner has the newest escrow. With `-partner` it passed against release 0.2.0's program, in both directions.

A wrong guess: that only rotations need be taken from the partner's file, since the link brings the rest. On a loaded machine the last step's rotation came first, and voided the end of a pause that
only the partner held. The pause came back, and the link stayed down. The whole file is now taken, as a link would take it.
