# A new client waited out a silent zone

**What.** With three of seven stores silent, a new client's first call took 6 s, or ran out of its 10 s. Each live store answered at once.

**Found by** `TestCallsGoOnWithoutRelays`, which failed in 27 of 96 runs.

**Cause.** A quiet store is passed over when another answers a probe first. If that other was silent too, the client took the fault to be in its link, and waited.

**Fix.** While the stores that it has asked are a minority, the client probes a further one about twice a second. With three stores it probes no more than before.
