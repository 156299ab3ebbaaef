// Package threshold holds the sizes and periods at which a store begins to work in bulk.
// Each is explained where it is used.
//
// The build option "-tags miniature" shrinks them all, so that a simulated story of a thousand
// reports meets the code for millions: large blocks, joins, collection and scrubbing. They are
// chosen when the program is built, because a node in service has no use for the small values.
package threshold
