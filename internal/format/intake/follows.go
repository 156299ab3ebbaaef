package intake

import (
	"fmt"
	"strings"
	"time"

	"example.org/entente/internal/model/record"
)

const (
	unfollowed = "follows: this device has made report %d on the fact, which the batch lacks"
	observedAt = "; its observed_at is "
)

// An Own names a report that its sender has made, and that a store may have although the sender has had no receipt. A clone may have used its number, but at another time.
type Own struct {
	Seq        uint64    `json:"seq"`
	ObservedAt time.Time `json:"observed_at"`
}

// MaxOwn bounds those of one observation.
const MaxOwn = 64

// Unfollowed is the error of a report whose device has made another on its fact, above the number that it follows.
func Unfollowed(seq uint64, reading int64) string {
	if reading == record.NoReading {
		return fmt.Sprintf(unfollowed, seq)
	}
	return fmt.Sprintf(unfollowed, seq) + observedAt + Instant(reading).Format(time.RFC3339Nano)
}

// Cloned is Unfollowed where that other cannot be its sender's: it has the number of a report of the batch.
const Cloned = "follows: another machine has reported on the fact under this one's name"

// ReadUnfollowed is the inverse of Unfollowed. A store that gives no time takes no Own.
func ReadUnfollowed(text string) (other Own, ok bool) {
	_, err := fmt.Sscanf(text, unfollowed, &other.Seq)
	if _, at, timed := strings.Cut(text, observedAt); timed {
		other.ObservedAt, _ = time.Parse(time.RFC3339Nano, at) // or it gives none
	}
	return other, err == nil
}
