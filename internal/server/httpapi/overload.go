package httpapi

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/platform/alarm"
)

var alarmOverloaded = alarm.Declare("overloaded", alarm.Ticket)

// A store is overloaded once it has turned away a tenth of its requests in periods that span overloadLasts.
// Callers that are refused together return together, so only a longer lull ends that.
const overloadPeriod, overloadLull, overloadLasts = 5 * time.Second, 15 * time.Second, 30 * time.Second

// An overload tells a lasting shortage of room from a burst. Its zero value is ready for concurrent use.
type overload struct {
	requests, refusals atomic.Int64 // in this period

	mu     sync.Mutex
	period time.Time // when it began
	// These are of the overloaded periods since the last lull.
	first, last time.Time
	share       int64 // of the last one's requests that were refused, in percent
}

// alarms is for alarm.Set.Watch.
func (o *overload) alarms() map[string]string {
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.last) > overloadLull {
		o.first = time.Time{}
	}
	if time.Since(o.period) >= overloadPeriod {
		o.period = time.Now()
		if share := 100 * o.refusals.Swap(0) / max(o.requests.Swap(0), 1); share >= 10 {
			o.first, o.last, o.share = cmp.Or(o.first, o.period), o.period, share
		}
	}
	if o.first.IsZero() || o.last.Sub(o.first) < overloadLasts {
		return nil
	}
	return map[string]string{"requests": fmt.Sprintf(
		"This store has been turning requests away for want of room, lately %d%% of them. Warnings go first, and devices send the rest again. If it lasts, find the busiest sources, or add cores or stores.", min(o.share, 100))}
}
