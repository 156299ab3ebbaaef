# Sign-on, expiry and the audit log

**The problem.** In a trial of release 0.4.0, people pasted tokens that never expired, and three stores logged seven lines through enrolments, a bad token, an export and a backup. A model reasoned through these options, and built only the chosen ones.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What a sign-in yields | An ordinary token with a deadline, so nothing else changed, and a shift outlives the provider | The provider's own token on each call, which ties every read to its keys and its clock |
| Who talks to the provider | The store. The browser keeps the PKCE verifier, and the nonce follows from it, so any store can finish | The page, whose policy would have to allow another origin, and which cannot keep a client's secret |
| Who a person is | The provider's subject, bound for good to the name of the first sign-in | The e-mail address. A marriage would make a second witness, who could not end the first's closure, and a reused address would inherit one |
| Where the client's secret lies | In the signed table, which stays at home | A file on each store, which is one more thing to lose in a rebuild. The price is that a gateway can read it |
| What a deadline is | A point of the network's timeline, checked by the store's own estimate, with no round trip | A wall clock. In the test the stores' are 48 hours ahead |
| Time while all stores were off | It does not count, since nothing proves it | To expire every token at a new era, which signs a whole centre out after a power cut, when the provider may be dark too |
| Where the log lies | Files of each store, one series for each kind | Private records. They are kept for ever, a stranger's refusals could fill the disks, and a store with no majority could log nothing |

A console polls several routes every few seconds, and the drill reads 1,000 facts a second with an operator's token. So repeats are counted and not written, and each caller has a bound.
The parameters and fields that are logged are listed one by one, so that a new field cannot bring in a secret.

**A wrong guess.** The first draft let an operator who had signed on enrol a deputy whose token never expired. A deputy now ends with its operator's token. Any other token that an operator enrols still outlives the shift, as it must.

**Not done.** An act is logged after it is made, so a crash between the two loses its line. To log first would make a revocation wait for a full disk. The log is not signed, so whoever has the machine can edit it.
