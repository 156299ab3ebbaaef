package judging

import (
	"sync/atomic"
	"time"
)

const (
	// rushRate is in records a second. Single writes stay well below it.
	rushRate = 20_000
	// rushFades bridges the lulls in which only the busiest sources are still uploading.
	rushFades = 10 * time.Second
)

// uploads tells when so many home reports are coming that verdicts are best left until they have, or until a reader asks.
type uploads struct {
	appended int64
	looked   time.Time
	rushed   atomic.Pointer[time.Time]
}

// note takes the number of records that have been appended in all. One goroutine calls it.
func (u *uploads) note(appended int64) {
	now := time.Now()
	if float64(appended-u.appended) > rushRate*now.Sub(u.looked).Seconds() {
		u.rushed.Store(&now)
	}
	u.appended, u.looked = appended, now
}

func (u *uploads) rushing() bool {
	at := u.rushed.Load()
	return at != nil && time.Since(*at) < rushFades
}
