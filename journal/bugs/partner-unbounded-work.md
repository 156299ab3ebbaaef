# Four ways for a partner to cause unbounded work

All were found by reading the store's side of the link.

| What | Cause | Fix | Test |
| --- | --- | --- | --- |
| A fetch gathered up to 32,768 bodies of 128 MiB before checking one | Batches ended by records, which the sender declares | They also end at 4 MiB | `TestAnEndlessAnswerIsNotGatheredInMemory` |
| 200,000 offers in one partition had not been taken in after 100 s, under a lock that the store's statistics need | Each offer copied the list of those before it | A plain append; the test takes 4 s | `TestOffersThatAreNeverServed` |
| Each of a gateway's 4,096 calls could hold a compressor, or repack a full block | No bound at the store | 512 streams a partner, and a few repackings at once | `TestAPartnerCannotOpenStreamsWithoutEnd`, for the streams |
| A block with too many eras was fetched again every second | The refusal was taken for bad luck at home | It earns the growing wait of any bad block | None |
