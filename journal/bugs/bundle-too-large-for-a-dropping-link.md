# A slow link that kept dropping delivered no bundle whole

**What.** At 50 kbit/s, 30 seconds of link brought none of 2,000 reports with long notes. The bytes were kept for resuming, but help only if the
next fetch ties the very same bundle, which new writes or another store's fetch prevent.

**Found by** `TestProgressOnlyRisesOnASlowFlappingLink`, on 12 of 24 seeds.

**Cause.** A bundle was bounded by its records, 8,192, and not by its bytes. Each fetch here was one bundle, and they shared the link.

**Fix.** An answer's first bundle holds 16 KiB of blocks, and each later one that much more than has been sent so far. 48 seeds pass.
A fixed small size was rejected, on paper: it would cost a good link most of what bundles save.
