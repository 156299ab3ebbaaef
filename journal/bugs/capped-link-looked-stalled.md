# A capped or slow link looked stalled

**What.** With a rate cap of 50 kbit/s and six streams, each stream was silent for 31 seconds at a time. A store gives a
stream up after 30, so such a link could have carried nothing.

**Found by** reading the gateway beside the store's watchdog, and confirmed by `TestSlowStreamsNeverFallSilent`.

**Cause.** Gateways passed answers on in pieces of 32 KiB. Both the rate limiter and Go's reader of chunked bodies wait for a whole piece.

**Fix.** A piece starts at 1 KiB, and grows only while pieces pass quickly. TLS records on a link are at most 8 KiB.
