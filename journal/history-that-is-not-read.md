# Backups, starts and checks that leave old history unread

Three things read all of history each time: a backup, the scrub after a start, and the drill's test of order.

## A backup that adds to the last

The store must learn what the last backup has, and a nightly job holds no key.

| Option | Result |
| --- | --- |
| The stores remember their last backup | On paper. They cannot know that the file was kept, and a second schedule would break the first one's chain. |
| Put the list of spans in the label | On paper. Anyone who finds the drive could then read how much each partition holds, and no released backup could be added to. |
| **Send the earlier file's last entry, which is its encrypted inventory** | Chosen. A store can decrypt it, as it does for a restore, and it is signed. Any encrypted backup can begin a chain. |

A file names its base by a hash of the base's encrypted key, so no field had to be added to full backups, whose signatures release 0.4.0 still checks. Names of files would break at the first rename.
An incremental file still ends with the whole inventory. So restored alone it lacks records, fails and ends no loss, with no new check. Earlier files of a chain are loaded as ones that end no loss, or the network would answer from Monday while Tuesday was loading.

**Cost.** Each file repeats the documents and the list of logs. `verify` reads the whole chain, since "intact" must mean that it can be restored. The size of a day's file after a year was not measured.

## The scrub

The first round after a start did not wait, and later rounds took an hour whatever the size, which is over 70 MB/s after a year. It now reads the first MiB at once, so that a small store is still checked as it starts, and then at most 8 MiB a second. Each start begins at another partition, so that daily restarts starve none.

**Cost.** A flipped bit in a large store that nobody reads is found within hours of a start, where it was minutes. A file that is missing or short is still noticed at once.

## The drill's test of order

It took every pair of minutes, and had not finished 61 storms after eight minutes. A claim's excess is at most its excess with the drift allowed throughout, and that splits into a term for each side. So a running maximum over sorted ends clears a true claim at once, and only one that may be false is taken in pairs as before.
`TestMisordersFindsWhatEveryPairShows` holds it to the old results. After 40 storms it tested 7.8 billion claims, and the whole check took 7 s on a busy machine.
