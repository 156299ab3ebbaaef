# Ten minutes of fuzzing for each parser

A model ran each of these 35 targets for ten minutes, with one worker, on a machine that had several times more work than cores:

    go test ./internal/PACKAGE -run '^$' -fuzz '^TARGET$' -fuzztime 10m -parallel 1

None found a fault in the product, so no input is kept. The first run of `FuzzTexts` failed because the target gave `Lasts` a ruling that had not been found readable, which its callers check first.

| Package | Targets, and the inputs that each tried |
| --- | --- |
| `archive` | `FuzzRead` 3,009,894 |
| `charter` | `FuzzBody` 791,672 |
| `column` | `FuzzDecode` 740,457, `FuzzRoundTrip` 110,766 |
| `evidence` | `FuzzVerify` 187,554 |
| `federation/attest` | `FuzzStream` 4,701,560 |
| `field` | `FuzzInput` 497,940 |
| `format/recode` | `FuzzDamage` 140,701 |
| `format/summary` | `FuzzRead` 317,185 |
| `found` | `FuzzSettings` 3,327,392 |
| `importer` | `FuzzMappedFile` 44,443, `FuzzWorkbook` 122,373 |
| `importer/cell` | `FuzzCell` 1,416,792 |
| `intake` | `FuzzCompact` 3,258,587, `FuzzJSON` 3,467,808, `FuzzPlainSpellingsPassTheGeneralChecks` 4,404,862, `FuzzReceipt` 4,518,784 |
| `inventory` | `FuzzApply` 965,666 |
| `ledger` | `FuzzReadBatch` 2,137,064 |
| `model/geometry` | `FuzzAnyTextIsSomewhereOrNowhere` 4,379,195 |
| `record` | `FuzzRows` 5,131,356, `FuzzTexts` 5,431,768 |
| `shelf` | `FuzzScan` 11,359,990 |
| `storage/run` | `FuzzBody` 2,801,476 |
| `store` | `FuzzPartnerAnswers` 420,026, `FuzzPartnerCalls` 1,020,960, `FuzzRequests` 1,745 |
| `timekeeper` | `FuzzStatement` 2,272,902, `FuzzToken` 2,083,097 |
| `timeline` | `FuzzBracket` 11,182,166 |
| `treaty` | `FuzzParse` 1,631,390 |
| `trunk` | `FuzzFrames` 3,935,898 |
| `trust` | `FuzzDocument` 3,883,632, `FuzzToken` 3,604,949 |
| `verdict` | `FuzzAPlainReferenceIsReadAsJSONIs` 2,151,555 |

`FuzzRequests` starts a store for each input, so it tried few. `FuzzMappedFile` and `FuzzWorkbook` were still finding new paths. `FuzzVerify` seldom gets past a bundle's signature.

A model later added six targets and ran each likewise, with no fault found. The two that start nodes had `-fuzzminimizetime 1x`, without which they spend nearly all their time minimising.

| Package | Targets, and the inputs that each tried |
| --- | --- |
| `federation/summary` | `FuzzFile` 58,299 |
| `gateway` | `FuzzControl` 10,331 |
| `intake` | `FuzzFrame` 1,965,553 |
| `ledger` | `FuzzManifest` 7,040, which seldom gets past the checksum |
| `storage/run` | `FuzzHead` 1,796,900 |
| `store` | `FuzzOperatorsCalls` 6,160 |

No target reads the picture's manifest, a sheet's rows, or the body that adds a webhook.
