# A gateway could start an era on a store

**What.** Stores took the call that gives them a clock for a new era from any node of their network, gateways included.

**How it was found.** By listing, for the threat model, each call that a gateway can reach.

**Fix.** The call is refused to a gateway. `TestAGatewayMayNotDoAStoresWork` tries it, and the calls that write or read records.
