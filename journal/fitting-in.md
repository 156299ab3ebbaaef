# Fitting in with what agencies run

| Problem | Choice | What else was weighed |
| --- | --- | --- |
| GnuTLS held a store's common name against the authority's constraints | No common name. A folder reissues older certificates when it is next saved, and a store rereads its pair each second | Permitting the name in the authority would have changed `ca.pem` on every device |
| Governance trusted only the network's own authority | It also trusts `ENTENTE_CA` | Trusting the system's roots by default would hand a token that never expires to any public authority's mistake |
| Gateways ignored `HTTPS_PROXY` | They obey it. The choice is made from the partner's name, before it is resolved, since `NO_PROXY` may list the name and not its addresses | Trying both ways in turn needs no upgrade step, but goes round a proxy that the site has asked for |
| Pages on other sites could call nothing | Any may call the routes for layers and for reporting. No answer allows credentials, so a page must hold a token itself | A list of origins in each store's settings, which would protect nothing that the token does not |
| A broker hung up at each forbidden marker, and was dialled 5,700 times in 10 s | The wait is reset only by a connection that lasted, and a refusal stops markers for ten minutes. It is now dialled twice | Backing off alone would leave the agent connected for only an instant each time |
| WKT | `simplefeatures`, which reads heights, measures and both spellings of a multipoint | `orb`, which is already used, has only two dimensions |
| `1,200` in a count | Thousands, since 1.2 is no count. `1,000` still needs `decimal`, since 1 is one | Guessing from the file's other rows would make one row's meaning depend on the rest |
| `provision` in an init container | `--if-new`, with a mark in the node's folder | An empty disk cannot say whether it is the first. Nor can peers, when all are new. A deadline would trust a clock |
