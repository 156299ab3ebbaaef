# A sole store lost its write-ahead file in silence

**Found by** a model that tested release 0.3.0 on real processes.

**How it showed.** After 20 s of steady writes the store was killed, and the file came back empty. A default read lacked all 355 closures, and no loss was declared.

**Cause.** The files' sizes were saved with the notes, and only a peer's marks made those due each second.

**Fix.** The notes are also due whenever the store's own mark has moved. A file that loses only its last second still looks like a torn write, since telling the two apart would take a second sync for each commit.

**Tests.** `store` `TestASoleStoreNoticesThatItsWriteAheadFileIsCutShort`.

**Cost.** A sole store that is written to saves its state once a second, as other stores did.
