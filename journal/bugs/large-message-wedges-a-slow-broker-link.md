# A large message wedged a slow link to the broker

**What.** 200 KB never arrived at 64 kbit/s.

**Found by** a model acting as a tester, on running programs.

**Cause.** The answer to a ping was behind it.

**Fix.** Any bytes answer a ping.

**Test.** `TestPartOfAMessageAnswersAPing`.

**Cost.** The agent dials the broker itself, so the library's undocumented use of `all_proxy` has gone.
