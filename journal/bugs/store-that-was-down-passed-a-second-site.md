# A store that was down ended the hold on a second site

**Found by** a model tester, on the real programs.

**How it showed.** A partner's store was down while a former site dialled. The partner's gateway died, the store started, and a drive was loaded. Every store then showed the former site's 20 closures as open, under a later import point.

**Cause.** Each store learnt of a second site only from the gateway. The one that had not heard moved its point, and its peers took that up.

**Fix.** Stores pass on what they have sighted when they compare, which a store does as it starts.

**Test.** `TestAStoreThatWasDownLearnsOfASecondSiteFromItsPeers`.

**Left.** Nothing holds the point if the gateway and every store that heard it are out of reach.

**Cost.** One optional field in a reply between home stores.
