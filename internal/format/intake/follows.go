package intake

import "fmt"

const unfollowed = "follows: this boot has made report %d on the fact, which the batch lacks"

// Unfollowed is the error of a report whose boot has made another on its fact, above the number that it follows.
func Unfollowed(seq uint64) string { return fmt.Sprintf(unfollowed, seq) }

// NumberedTwice is Unfollowed where that other has the number of a report of the batch, and so cannot be its sender's.
const NumberedTwice = "follows: this boot has made another report on the fact under a number of the batch"

// ReadUnfollowed is the inverse of Unfollowed.
func ReadUnfollowed(text string) (seq uint64, ok bool) {
	_, err := fmt.Sscanf(text, unfollowed, &seq)
	return seq, err == nil
}
