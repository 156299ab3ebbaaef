# Documents were written to a majority, and read from one store

**What.** A revocation was acknowledged while one store was cut off. Two things followed, and a third from a pause.

- For a moment after the cut, that store gave default reads with the old verdict.
- `node retire --stolen`, for the store that had signed the revocation, happened to ask that store. It kept only the documents that it had seen, so
  the revocation was void for good, in both networks.
- A store and a gateway returned together, and the store caught up on records before the gateway heard of the pause. Twenty reports went to the paused partner.

**Found by** the independent check of operations, at `1eb5fdd`.

**Fix.** The read barrier and repair carry a digest of the documents that govern, and a store that differs takes the peer's before it goes on. It only
takes, or a peer with a hung disk would hold up every read. `GET /v1/documents` meets a majority of each map in use, and the two commands that void
documents insist on it. The others do not, so that a map can still be mended without one. A store now enforces a pause itself.

The first version of this gathered only when the digests differed, and so could miss a crossing, which the digest leaves out. Review found that.

A cut-off store also answered 401 to the token of a key that had been added meanwhile, and no client fails over from that. It now says so only after meeting a majority.

A token is still judged before the barrier. A store that is cut off must accept it for stale reads anyway, and repair now ends that within a second of its return.
