# What stays open about keys, treaties and losses

Most of these are two histories that look the same to whoever must decide, and that need different answers. A model built each remedy below in a scratch copy, ran the tests, and threw it away.
Tests without a name here were written for the trial, and not kept.

| Known issue | The two histories | What was built | How it failed |
| --- | --- | --- | --- |
| `rollback-taken-for-one-disk` | A partner hands back one report, with one store away. All the other disks are old; or only the sealer's is, and the store that is away has the report | Declare the loss when all replicas but one lack it | It was declared. So it was for one old disk, which stopped every read (`TestOneOldDiskThatAPartnerShowsUpIsNoLoss`) |
| `code-granted-twice` | One holder of the grant is rolled back and the other is away; or the code was never used and a store is away | Redeem only while every store answers | The clash went. With one store of three dead, no device could enrol. Both grants show today, with an alarm |
| `withdrawn-draft-comes-into-force` | In a cut, the last signer holds every other signature. One has been withdrawn; or none has | A signer's refusal keeps a draft from being complete | The draft stayed out. But any member could then undo the treaty in force, at any later time (`TestAPartnerCannotChangeTheTreatyAlone`). A round of confirmations would only move the gap to its last message |
| `rival-rotations` | A second rotation of a partner's former root arrives. Another member saw it first; or a thief signed it today | Admit every rival, and let the lowest count | The members agreed. A thief of a former root took the partner over at the first try, and shut out its gateway |
| `former-root-at-an-empty-store` | A peer passes on a retirement by a former root. It was published before the rotation; or a thief gave it to an emptied store, whose folder is too old to tell the thief from a newer store | Stores refuse from each other whatever a rotation has disowned | Honest stores differed for good (`TestStoresAgreeWhicheverDoorADocumentCameBy`). The way in through the API [is closed](bugs/cut-off-store-publishes-for-a-former-root.md) |
| `rekey-before-the-upgrade` | A folder of an earlier release holds one of a node's two keys. It made the newer; or it is a copy with the stolen one. Credentials have no order, and both folders have the same documents | Take the folder's key for the newer | A stale copy retired the new key, and spared the stolen one (`TestOnlyTheFolderWithANodesNewestKeyRetiresTheOthers`). The refusal loses nothing, and says what to do |
| `pauses-leak` | A relay has lost its link to an origin. That has paused a member since; or it has not | Relay only while the origin is linked | The leak went. Saved reports then never reached a third network over a healthy link. The other direction [is closed](bugs/paused-partners-reports-come-through-a-relay.md) |
| `joiner-keeps-another-policy` | None: the two policies do differ. Under the example treaty, a network that ran alone could close a shelter by itself, which the common one allows only to all together | The joiner forgets its own treaties | It lost their mandates and its former partners (`TestAJoinerKeepsTheTreatiesAndPartnersThatItHad`). See [the other options](a-joiners-history.md) |

For two more, nothing was built:

| Known issue | Why no remedy is possible |
| --- | --- |
| `revocation-lost-with-every-disk` | With every copy gone, [the nodes' folders](bugs/revocation-lost-with-the-data-disks.md) too, a revoked token is the same as one that never was. Voiding every token would shut out every crew in the disaster itself. A partner could keep an encrypted copy, but would learn of each revoked reader, and a lone network has none |
| `stolen-keys-seals` | Home lacks a block under its stolen key. It was forged; or it was honest, and home has lost it, perhaps in a rollback that only this block shows. A link refuses both, and loses saved reports; a file takes both |
