package intake

import "fmt"

const unfollowed = "follows: this device has made report %d on the fact, which the batch lacks"

// Unfollowed is the error of a report whose device has made another on its fact, above the number that it follows.
func Unfollowed(seq uint64) string { return fmt.Sprintf(unfollowed, seq) }

// Cloned is Unfollowed where that other cannot be its sender's: it has the number of a report of the batch.
const Cloned = "follows: another machine has reported on the fact under this one's name"

// ReadUnfollowed is the inverse of Unfollowed.
func ReadUnfollowed(text string) (seq uint64, ok bool) {
	_, err := fmt.Sscanf(text, unfollowed, &seq)
	return seq, err == nil
}
