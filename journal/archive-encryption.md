# Who can read an archive

## The problem

In 0.1.0 a carried file and a backup were plain. `grep` found a report's note on a drive that the threat model called "trusted with
nothing", and a backup had every home-only report and the webhooks' secrets. A nightly backup to one name also replaced the only good
file with an empty one, once the stores had come back on empty disks.

Four things had to stay true. A backup restores when every machine is gone. `entente backup F && entente verify F` needs no key. One bad
byte costs one block. The client uploads a file in parts, to any store.

## Options

These were reasoned through. Only the last was built.

| Option | Why not |
| --- | --- |
| A passphrase | A nightly job has to store it, and it is one more thing to lose. A partner would have to be told it. |
| A published encryption key for each network | Cleaner than using signing keys twice, but a network founded by 0.1.0 has none until someone fetches the root key, and a partner learns it only over the link that is down. |
| The whole file as one age stream | One bad byte ends the stream, and the client could not cut it into parts without a key. |
| Encrypting to the root alone | Every import of a drive would need the key that is kept offline. |
| Encrypting to the stores alone | Useless after the machines and their keys are replaced. |
| **An age-encrypted file key for the root and the stores; each entry encrypted by itself** | Chosen. age has Ed25519 recipients, so the keys that both sides already hold serve. |

## What followed from it

- A rotation used to delete the old root key, which would have made last year's backup unreadable once the stores were rekeyed too. Former
  roots now stay in the folder. Whoever has the folder has the present root, so they gain nothing.
- A store that was added during the cut is no recipient of the partner's file. It asks the other stores for the file key.
- `--keys` does not send a secret to a store. It encrypts the file key again, to the stores of today, so the server has one path.
- Without a key, `verify` cannot check seals. The writing store signs the ciphertext, so it can still tell that the file is whole and whose it is.

## A worse backup

Comparing sizes or totals fails when an emptied network has since taken more reports than it lost. The label has a count for each life of each
store. Those only grow, and an emptied store begins a new life, so any loss shows. The first idea was to refuse the worse backup, but then
nothing that was saved after the loss would have been backed up. Both files are kept.
