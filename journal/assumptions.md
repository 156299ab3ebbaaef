# What the code assumes about other people's work

**Problem.** A test that talks only to our own code cannot show that we have misread a library or a standard. So each
assumption was listed, and read against the library's source at the version in `go.mod`, or against the standard. The last
column says which. *Run* means that it was also tried.

## Mismatches, fixed

| Subject | The code assumed | In fact | Now | Read in |
| --- | --- | --- | --- | --- |
| huma | A query parameter arrives, or the request fails | A value with a bad escape, as in `thing=100%`, reads as empty, which lifts the filter. Of `status=a&status=b` only the first is read. One of another name is ignored, so `/v1/facts?thing=x` listed every fact, and `/v1/export?home_only=false` left nothing out | All are a 400 (`TestAPI`) | `queryparam.Get` |
| HTTP/1.0 | Aborting a handler shows the reader a broken stream | Only chunked framing can. Under 1.0, long nginx's default toward an upstream, half an export looks whole | Streams answer 505 (`TestAPI`). That at first broke the simulation, whose requests named no version | Copies of nginx's manual; no proxy was run |
| `crypto/tls` | A certificate can carry 200 rotations | A certificate message is limited to 256 KiB, and a rotation lists all that the old root signed. After some 9,000 such documents, every node certified later would have failed each handshake | `rotate` refuses first (`TestTheLongestChainAllowedPassesAHandshake`) | `common.go`; run |
| MQTT 5 | The agent hears the topics on its command line | Subscriptions belong to the session, so a topic from an earlier run kept producing reports | Those are unsubscribed (`TestATopicThatIsNoLongerNamedIsLeft`) | Section 4.1; run on Mosquitto 2.0.11 |
| MQTT 5 | A message comes once | It may come once for each filter that it matches | Overlapping filters are refused (`TestOverlappingTopicsAreRefused`) | A vendor's account of two brokers |
| fsync | A synced and renamed file is durable | Its directory must be synced too, and so must the parent of each new directory. `backup`, `carry export` and `export -o` did not do the first. `found`, `provision` and `serve` did not do the second | `host.Dir.Make`, and a sync after the rename. No test cuts power under these | The rule that `host.Disk` states |
| Linux | A gateway can ask for BBR | Loading the module takes `CAP_NET_ADMIN`, which the unit's user lacks. Once loaded, anyone may use it | The unit has systemd load it. The unit has still never been run | `tcp_cong.c`, `tcp_bbr.c` |
| `os/signal` | Ctrl-C stops any command | Once caught, a signal stops only code that watches the context. `verify` and `treaty check` could not be interrupted | Caught only for commands that take one (`TestReportingAndReadingFromATerminal`) | Run |
| `x/text` | Decoding UTF-8 replaces broken bytes | After a byte order mark they pass untouched, and the importer's check for them missed them. A later check refused the row, without the advice on encodings | Both are found (`TestReadEnrolments`) | `BOMOverride` |
| GeoJSON | A box has four numbers, west below east | It may have six, and may cross the antimeridian. Such rows were refused | Both are read (`TestCentreOfABox`) | RFC 7946, section 5.2, as quoted elsewhere |

The same reading changed two defaults. A client sent its token over `http://` to any host, though no store would have answered.
And `ENTENTE_URL` silently beat `--dir`, so the README's reports, typed in an operator's shell, went to the real network.

## Assumptions that held

| Subject | Assumption | Read in |
| --- | --- | --- |
| CBOR | `omitempty` keeps a pointer to zero. Fields fall back on their `json` tags, and none that crosses is tagged `-`. The queue of cases is sent in chunks, under the bound on a list's length | `encode.go`, `structfields.go` |
| zstd | `DecodeAll` stops at the capacity given, and a stream's window is bounded at the size that the sender uses | `decoder_options.go` |
| FSE, Huffman | The limit on output is exclusive, hence the `+1`. 128 KiB fits a Huffman block and its 16-bit jump table | `fse/decompress.go`, `huff0` |
| Ed25519 | Nobody but the signer can make a second valid signature: `S` must be canonical | Go's `ed25519.go` |
| Signed notes | Text is UTF-8 without control characters, which JSON bodies satisfy. Extra signatures are allowed, so `Document.Open` must refuse them, and does | `note.Open` |
| `net/http` | An empty `Idempotency-Key` lets a POST be resent. A handler's write deadline does not outlive its request | `request.go`, `server.go` |
| JSON | Canonical form rounds integers above 2⁵³. A bundle has none: its records are in base64. The console keeps a value's digits as text | `jsontext.Value.Canonicalize` |
| segmentio/encoding | It writes facts, and reads answers, as `encoding/json` does | Run: 20,000 random values of each of 11 answers, broken UTF-8 included |
| TOML | The library reads version 1.1 | Its README |
| XLSX | A merged range repeats its value. The row iterator ends silently at broken XML, but the lookup of each cell then fails, so such a sheet is refused. Built-in date formats have the numbers that we list | excelize's `cell.go`, `rows.go`, `styles.go`; run |
| OGC API Features | `bbox` and `datetime` match features that have no such geometry. A large `limit` is lowered. An unknown parameter is a 400 | The standard's requirement files |
| paho | Acknowledging after the connection has gone marks only the old client's list, which is empty by then | `client.go`, `acks_tracker.go` |
| Webhooks | The signature is over id, timestamp and body, under the base64 after `whsec_` | The library's `sign` |
| Prometheus | A collector that describes nothing is allowed. Alarms are keyed by subject, so no series repeats | `collector.go` |
| `x/time/rate` | No wait is for more than the burst | `rate.go` |
| orb | A tile's bounds take a margin in tiles, and stop at the poles | `maptile` |
| systemd | The unit parses, and its filter allows `flock`, `madvise` and `sysinfo` | `systemd-analyze` |

Entente speaks neither CAP nor server-sent events. bbolt, kong, gjson, xxh3, flock and the Merkle proofs were read only from our side.

## Known, and left

- PROV-JSON's own examples type a qualified name as `xsd:QName`. We write `prov:QUALIFIED_NAME`, because both Debian's and the newest
  Python `prov` resolve that, and the other only since July 2026.
- Excel's formats 34 and 35 are dates in Japanese and Korean, and times in Chinese. Such a cell is refused as a time.
- A node's certificate holds its documents as plain text in an extension, not as DER. Only Entente reads it.

## Files as people save them

Some 300 respellings of a CSV, XLSX and GeoJSON import, a crosswalk, a mapping, a treaty and a list of nodes gave no silent misread.
Each one refused had its cause named.
