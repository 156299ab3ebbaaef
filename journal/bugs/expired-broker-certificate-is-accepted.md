# A broker's expired certificate was accepted

**What.** With `--mqtt-ca`, no date was checked.

**Found by** a model's reading of the documented limits.

**Cause.** The device's date may be anything.

**Fix.** The certificate is checked as of the date in the agent's time token, plus the time that it has been held.

**Test.** `TestAPinnedBrokerIsTrustedWhateverTheDate`, `TestASensorsStampHoldsItsTrueTimeWhateverTheDevicesDate`.

**Cost.** An agent stops listening to a broker whose certificate has expired.
