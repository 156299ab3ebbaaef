# The certificate authority vouched for any site

**Found by.** A model that read the code.

**How it showed.** Whoever had `ca.key` could pose as any site to a browser that trusted `ca.pem`.

**Cause.** The certificate had no name constraints.

**Fix.** It permits only the hosts of the stores in use, and only servers. It is issued again under the same key when they change. Fixing the hosts at
founding would have made every new store need a new authority on every device; instead Entente's own client, which calls nothing but stores, ignores
the constraints.

**Test.** `TestTheAuthorityVouchesOnlyForTheNetworksStores`.

**Cost.** A browser or script needs the new `ca.pem` to reach a store on a new host. Copies of the old file stay unconstrained until they are
replaced.
