# Caches, and the proxy's check of the stores

## Caches

No answer said anything of caching, and nginx's cache disregards `Authorization`. Behind one, a caller with no token read a home-only fact, and a closed road was clear.
`Cache-Control: no-store` is now set before any handler runs, so a new route cannot forget it. The console's own files and the base map replace it with `no-cache`, as before. It costs 25 bytes an answer.
`private` or `Vary: Authorization` would have stopped the leak, and left the old all-clear.

## Certificates

`proxy_ssl_verify on` is not enough by itself. nginx checks one name for a whole `upstream`, and each store's certificate has only its own.

| Option | Why not |
| --- | --- |
| Give every store's certificate a shared name | The authority's name constraints would have to allow it, so browsers that hold today's `ca.pem` would refuse every store. |
| A local `server` for each store, behind the upstream | Every setting is then needed three times, and each call passes nginx twice. |
| `error_page` to the second store | It needs two more locations for each store, and the first store takes all the load. |
| A `volatile` map from `$upstream_addr` to the name | Chosen. nginx works it out again for each try. The operator has to write each store's address, and a wrong one fails closed. |

`TestTheManualsProxyChecksEachStoresCertificate` runs nginx 1.22 on the manual's text. With the former text, calls reached the wrong server in all four bad cases.
