# The console tests' proxy cut an answer short, and failed CI

**Found by** CI, once, in `TestNoDecisionLandsOnWhatItsOfficerDidNotSee`. A model ran that step over 300 times, and 7,054 previews through the proxy, with no failure. It guessed at one failed request, which was right. Another model traced it from CI's whole log.

**How it showed.** The bulk dialog said "The store did not answer". The browser had `ERR_INCOMPLETE_CHUNKED_ENCODING` for `POST /v1/rulings/bulk`, and the test's proxy logged "ReverseProxy read error during body copy: use of closed network connection".

**Cause.** It was in the test, and the dialog was right to save nothing. Go's transport sends a body's stated length, and then reads once more to see its end. Go's server closes a request's body when the answer's header is written. If the store answers before the transport's last read, that read fails, and the transport closes the connection on which the answer is still coming. It needs a POST, an answer that takes several reads, and a goroutine that is held up for the few milliseconds that the store takes.

**Fix.** Both of the tests' proxies read a request whole before they pass it on. The product has no such proxy.

**Test.** `TestTheProxyCutsNoAnswerThatBeginsBeforeItHasSeenTheRequestsEnd` forces that order. Without the fix it failed 3 runs of 3, with CI's log line.

**Cost.** None.
