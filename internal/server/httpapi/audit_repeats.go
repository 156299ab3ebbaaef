package httpapi

import (
	"fmt"
	"sync"
	"time"

	"example.org/entente/internal/format/apitypes"
)

// A console polls, and a program may read thousands of facts a second. So in each repeatWindow the audit log has a call only
// the first time, and at most mostOfACaller different ones of a kind for a caller. The rest are counted, by caller and route.
const (
	repeatWindow  = 10 * time.Minute
	mostOfACaller = 1000
	// mostCallers bounds those who have no name. The others are counted together.
	mostCallers = 1000
	mostSeen    = 100_000
)

type repeats struct {
	mu      sync.Mutex
	seen    map[string]bool
	logged  map[auditCaller]int
	counted map[auditCall]int
}

type auditCaller struct{ kind, name, role, address string }

type auditCall struct {
	auditCaller
	store, route string
	status       int
}

func (r *repeats) callOf(e *apitypes.AuditEntry) auditCall {
	if r.seen == nil {
		r.seen, r.logged, r.counted = map[string]bool{}, map[auditCaller]int{}, map[auditCall]int{}
	}
	caller := auditCaller{e.Kind, e.Name, e.Role, e.Address}
	if r.logged[caller] == 0 && e.Name == "" && len(r.logged) >= mostCallers {
		caller.address = ""
	}
	return auditCall{caller, e.Store, e.Route, e.Status}
}

// exhausted counts a call whose caller has had its share of lines, and reports whether it has.
func (r *repeats) exhausted(e *apitypes.AuditEntry) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	call := r.callOf(e)
	spent := r.logged[call.auditCaller] >= mostOfACaller || len(r.seen) >= mostSeen && r.logged[call.auditCaller] > 0
	if spent {
		r.counted[call]++
	}
	return spent
}

// first reports whether a call is new, and otherwise counts it.
func (r *repeats) first(e *apitypes.AuditEntry) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	call := r.callOf(e)
	key := fmt.Sprint(call, e.Via, e.Query, e.Reason)
	if r.seen[key] {
		r.counted[call]++
		return false
	}
	r.seen[key] = true
	r.logged[call.auditCaller]++
	return true
}

// restart begins a new window, and returns an entry for each count of the last.
func (r *repeats) restart() (counts []*apitypes.AuditEntry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for c, n := range r.counted {
		counts = append(counts, &apitypes.AuditEntry{
			Time: time.Now().UTC(), Store: c.store, Kind: c.kind, Name: c.name, Role: c.role, Address: c.address, Route: c.route, Status: c.status, Repeats: n,
		})
	}
	r.seen, r.logged, r.counted = nil, nil, nil
	return counts
}
