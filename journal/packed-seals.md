# Seals that also cover the packed bytes

## The problem

A seal signs a Merkle tree with a leaf for each thing, so that one thing can be proved alone, and a block can be packed again. To check it the importer spells
every record as a row, at several times its packed size, and hashes that.

## Options

| Option | Why it won or lost |
| --- | --- |
| Sign only the packed bytes | Evidence about one thing would always carry whole blocks, and no block could be joined or coded anew for a slow link. |
| Sign both, and check the tree in the background | The cost is only moved. And a false tree would be found after its records had counted, with nothing to be done about it. |
| **Sign both, and never need the tree to be true** | The importer hashes the body. If the tree turns out false when a receipt is wanted, the receipt carries the body, which the same signature covers. |

So whatever counts can be proved, and a partner that signs a false tree only makes the evidence against it larger. A body that is not the one named, because it was
joined or coded anew, is checked by its tree as before. A block under 1,024 records keeps a seal of version 1, which is 70 bytes shorter on the link.

## What nearly went wrong

A block that a stolen key has sealed is taken if its origin seals the same root again. That compared the new root with the one in the old seal, which verifying used to
compute. Now it is only the signer's word, so a thief could have put the honest root beside a body of its own. The comparison now builds the tree.
`TestAThiefGainsNothingByAnHonestTree`.

A false tree has two smaller effects, both on the liar. A whole body is too large to be the exhibit that caps a post-dated era, so a ceiling does that work. And a relay that
codes such a block anew cannot pass it on.

## Gain

By itself, on a fifth of the reference storm: 64.5 core-seconds in the merge against 70.7 with every tree built. [One pass](one-pass.md) has the cost for each record.
