# The record of an incident

**The problem.** A model that tried Entente as an agency needed 130 calls and 130 files to keep the evidence of one small incident. The only whole export had no filter and no signature, at some 550 bytes a report.

## What is signed

Only the chosen option was built.

| Option | Why not, or why |
| --- | --- |
| A bundle of evidence for each thing | A store makes one at a time, and each repeats the documents. The full storm has two million. |
| The origins' sealed blocks, with Parquet derived from them | It proves most, and was the first plan. But a block cannot be cut to a period or an area, so the file would give away all that lies beside them. |
| Receipts | They can be cut to things, but not to a period, and each has a proof that outweighs its rows. |
| **Parquet that the exporter's stores sign** | Chosen. It is that network's word. Ids are digests, so a partner's own record shows any difference, and a bundle still proves one thing. |

One stream would take ten minutes at the full storm's size, on one store, and begin again at any fault. So there are 32 parts, each signed with its own freshness. 256 would make a small network's record mostly footers.

## The period and the area

A partner's labels cannot be compared with home's. With the translation taken out, `TestDuckDBReadsEachReportOfAPeriodAndAnAreaOnce` fails, since its partner's clock is 40 minutes out.
Translating into the newest era alone would leave each report from before a power cut with no lower bound, and so in every earlier period.

The picture knows only where a thing is now, and may know it from a home-only report. So the area goes by the reports that the record may show. An unplaced thing is kept even if it is harmless today, unlike in a list, since its closure may be the incident.

## What it costs

[The manual](../docs/record.md#rate-and-size) has the figures. Of 22 core-seconds for a part, 8 are the bare export of its rows. The rest has no peak: in a profile, Parquet took 22% of the store's time, of which compression was 10, and making the rows 18%.
The id is 20 of the 53 bytes, and 16 of those cannot be compressed. The device's clock is 8, and the four bounds 14.

Version 0.32.1 of `parquet-go` needs no newer `klauspost/compress`, so blocks are packed as before.

**A wrong guess.** A part was tried five times. But a small store admits one at a time, so one worker could be refused for as long as the other had parts to fetch. Tries now count only while no part comes.

## The client's secret

The sign-on table is a signed document, and gateways hold those. So a gateway's key gave away the OpenID client's secret.

| Option | Why not, or why |
| --- | --- |
| Seal it to the stores' keys | A store that joins or is rekeyed could not open it. |
| A file in each store's folder | Each change would mean a visit to every store. |
| **A private record, under a random name that the table signs** | Chosen. It is replicated and backed up, and an operator's token can add one but replace none. |

The cost is that `sign-on set` with a secret needs running stores, and each sign-in makes one more read.

## Its rate

One part of the 32, as large as in the full untidy storm, has 3.75 million reports. On three busy cores that held two networks, it was written in 18.5 to 18.9 s (three runs), with 22 to 23 core-seconds of the stores'. It took 199 MB, or 53 bytes a report, and 8 to 9 s to verify.
With `--memory 2GiB`, a store peaked at 1,080 MiB, and at 1,330 while it wrote two parts at once. With 512 MiB it peaked at 505. With 256 MiB it took 45 s and peaked at 294, which is over its budget.

    entente drill --scale 0.03125 --partitions 8 --workload field --step 2h --gateways 1 --writes 5 --dir D

That predicted two minutes and 6.4 GB for a whole storm. The whole tidy storm then took 115 s and 6.1 GB, at `5d854c63` on 32 cores. That file was not verified separately, and the whole untidy storm has not been recorded.
