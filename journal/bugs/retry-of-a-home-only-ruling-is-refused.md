# A retry of a standing home-only ruling got a 409

**What.** A ruling shared nothing. Then a passer-by withdrew a closure, or a shareable report gave the ruling's value. The retry was refused, though its ruling stood.

**Found by** a model acting as a tester, on real processes.

**Cause.** A new request would by then have had a shareable part, and the look for the first try stopped at that missing part.

**Fix.** The home-only part alone passes for the first try, and the retry saves nothing. It does not pass if it names a withdrawal that was never saved, or if the request asks to share more.

**Test.** `api` `TestRulings/retries_at_home`. The half-saved case has none. **Cost.** None.
