# A takeover is signed as one

A network that went on without its old machines could not stop them when they came back: a rehearsal in a test room is made by the same commands, and would have stood the real network down.
So the old site served until an operator found it, and a partner kept whichever gateway it met first. No evidence tells the two apart, but the operator knows. Now the root signs that, and only when asked.

## Who stands down

| Option | Outcome |
| --- | --- |
| Each node's folder has its site's number | Not built. A store that stayed would need its folder copied, and would stand down meanwhile |
| The document lists the site's nodes | Not built. It crosses links, where addresses do not, and each later move would need another |
| It names the map and the number of moves | A clone with the same addresses has both, and delivering the document would promote it |
| **It names a fresh document of addresses, which never crosses a link** | Chosen. The site's own nodes get both by gossip. Whoever has only the first was left behind |

That also keeps a machine from handing over by itself, which [was tried and undone](bugs/former-site-confirms-reports-that-never-arrive.md): it does not know where the network is until an operator tells it.
A restore leaves the document out, as it does addresses. A site that is superseded by mistake still serves its documents to an operator, and can take over again.

## Partners

A gateway names its site among the protocols of its TLS handshake. The hello has a fixed size, and the earlier release ignores a protocol that it does not know.
I first had the partner only refuse a lower site. But that site then never hears, and goes on confirming reports. So the refusal carries the proof.
When the partner is the dialler, documents cross at link-up, but the first bulletin can overtake them with its point. A watch therefore names the site that it expects.

## What was planned and not built

| Plan | Why not |
| --- | --- |
| A loss carries its site, and a lower site's counts for nothing | A true loss that is open when the disks are moved has the lower number too, and an offline folder cannot list it. It would be hidden, where `old-machines-cause-a-false-loss` only refuses reads |
| A token carries its site | One that a former site issues after the takeover has the number of all those issued before it, which must go on working though their enrolments may be lost. Only a site that nobody reaches can still issue one |
| Delete the holds on the import point of a network with two sites | Without the flag nothing changes, so they still guard every move that lacks it, and every copy |

`TestOnlyAFormerSiteStandsDownAndOnlyAfterATakeover` draws the ways in which a former site can come back among three networks.
