# What stays open about keys and losses

A model worked these out by argument from the tests that show them. Nothing here was built. Most are two histories that look the same to whoever must decide, and need different answers.

| Known issue | The two histories | The only way out, and its price |
| --- | --- | --- |
| `revocation-lost-with-every-disk` | A token was revoked after the last backup, and every copy of that is gone; or it never was | Void every token at each total loss. That shuts out every crew in the disaster itself |
| `rollback-taken-for-one-disk` | A partner hands back one report, with one store of five away. Four disks are old; or only the sealer's is, and the store that is away has the report | Declare a loss for one old disk, which stops every read |
| `code-granted-twice` | One holder of the grant is rolled back and the other is away; or the code was never used and a store is away | Redeem only while every store answers. See [the models](control-state.md#raft-paxos-and-numbered-documents). Both grants show, with an alarm |
| `stolen-keys-seals` | Home lacks a block under its stolen key. It was forged; or it was honest, and home has lost it, perhaps in a rollback that only this block shows | Refuse both, as a link does, and lose saved reports; or take both, as a file does |
| `withdrawn-draft-comes-into-force` | In a cut, the last signer holds every other signature. One has been withdrawn; or none has | A round of confirmations, the last of which has the same gap. Or no withdrawal without the others' word, so that a silent member blocks every later draft |

Two parts could be fixed, and have not been tried:

- A backup's extent only counts documents, so later ones hide a lost revocation. The label could carry a digest of each revoked name.
- `former-root-at-an-empty-store`: a store with no documents of its own could gather a majority's before it admits anything that the root has signed. It would then refuse the documents that mend a map with no majority.
