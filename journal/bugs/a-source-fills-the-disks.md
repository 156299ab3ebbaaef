# One source could fill its network's disks

**What.** A source that sent long notes took all the room, and a crew's closure was not saved.

**Found by** a model reading the code.

**Cause.** Only partners had accounts.

**Fix.** In the last tenth of a majority's disks, a source may write only while it has lately taken less than a quarter of what is left. With all that is left as its share, a flood through three real stores left no room to pack their logs. So a flood stops with room to spare, however large the disks, and nobody needs a quota. One full disk rations nobody.

**Test.** `TestOneSourceCannotFillTheDiskThatOthersNeed`, `TestASourceIsRationedOnlyOnceMostDisksAreShort`.

**Cost.** A network's only source is told to retry somewhat before the disks are full. The counts are in memory, so each restart gives a flood another share. Free space is known only on Linux.
