# Revoking a bulletin's first teller let its echo end a hazard in silence

**Found by** a model acting as tester, on real processes.

**How it showed.** One source told a bulletin of 0 cm, a gauge then reported 80 cm, and a desk retold the bulletin. Once the first teller was revoked, both networks showed 0 cm, in no queue.

**Cause.** A revoked telling leaves step 4.1, so the echo timed the bulletin. The revoked entry queued nothing: it was not credible, or its own echo had overtaken it.

**Fix.** A revoked telling that may be the first of a bulletin which stands gives the reason `revoked`, whatever its class or age, while some entry is more cautious than the value shown.

**Test.** `TestRevokingABulletinsFirstTellerQueuesWhatItsEchoThenEnds`.

**Cost.** The value still changes, as a revoked source's stamp proves nothing. The fact is queued even if the more cautious entry is older than the first telling.
