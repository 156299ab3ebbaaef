// Package checkpoints keeps, in a partition's own private records, which ranges of its logs it held at each time.
//
//	time.go       times are on the network's own timeline
//	chain.go      checkpoints are stored as the steps of chains
//	writer.go     each store adds to a chain of its own
//	allowance.go  and takes fewer under steady traffic
//	find.go       a replica finds the last checkpoint before a time, and what else may have come by then
//	digest.go     or the one that a follower of the change feed names
//	excerpts.go   and reads the records of its ranges
//
// Invariants:
//
//   - Checkpoints are replicated, moved and backed up with the partition that they describe, and never cross a link.
//   - A checkpoint's time is read after its ranges, so nothing in it came later.
//   - Its stamp begins at a time before which all that a majority held is in earlier checkpoints. One replica's own logs cannot show that.
package checkpoints
