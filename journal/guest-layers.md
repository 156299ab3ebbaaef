# Guest layers

## The design

An id's rows stay in its own partition, so lists, the feed and the past need not know where it was judged.

1. Each partition saves *guests*: copies of the claims, from other partitions, that its groups rest on. Judging a group is then local, under any policy.
2. Of ids that are linked, the one with the least hash is the *host*. It judges the group, and the others copy its rows. One that its host does not answer for judges for itself.
3. Guests are pulled. A partition names the things that changed after a mark, with their labels, and a store fetches those whose labels differ from its copies'.
