package enrolment

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

const (
	// firstBackOff is the longest wait after a first attempt that met a rival. It doubles.
	firstBackOff = 50 * time.Millisecond
	mostAttempts = 8
	// clashAge is how long two claims must both stand to be a clash, and not a race that is still being run.
	clashAge = 2 * time.Second
	// withdrawPatience is how long a withdrawal outlives its caller.
	withdrawPatience = 10 * time.Second
)

var errMayBeUsed = fmt.Errorf("%w: a store has restarted while another is away, so the code may have been used; try again later, or ask an operator for a token", rpc.ErrUnavailable)

// claim makes each entry the only value of its key. It returns, for each, "" or
// a rival value that stands in its way. With overClash, it takes the place of a clash.
func (r *Roster) claim(ctx context.Context, entries []entry, overClash bool) (rivals []string, err error) {
	rivals = make([]string, len(entries))
	pending := make([]int, len(entries))
	for i := range pending {
		pending[i] = i
	}
	clashes := map[key]time.Time{} // when each was first seen
	for tries, wait := 0, firstBackOff; len(pending) > 0; tries, wait = tries+1, min(2*wait, clashAge/2) {
		if tries == mostAttempts || tries > 0 && !host.Sleep(ctx, wait/2+rand.N(wait/2)) {
			return nil, fmt.Errorf("%w: others are claiming the same name or code; try again", rpc.ErrUnavailable)
		}
		wanted := make([]entry, len(pending))
		attempt := 1 + rand.Uint64N(1<<53)
		for j, i := range pending {
			wanted[j], wanted[j].Attempt = entries[i], attempt
		}
		// Looking first keeps a latecomer from spoiling what is settled.
		held, unconfirmed, err := r.readWithDoubt(ctx, thingsOf(wanted)...)
		if err != nil {
			return nil, err
		}
		var writes, claims []entry
		var again, claimed []int
		for j, e := range wanted {
			values := standing(held[e.Thing], e.Attribute)
			if unconfirmed && e.Attribute == holderAttribute && len(values) == 0 {
				return nil, errMayBeUsed
			}
			if len(values) > 1 {
				if clashes[e.key].IsZero() {
					clashes[e.key] = time.Now()
				}
				if time.Since(clashes[e.key]) < clashAge {
					again = append(again, pending[j])
					continue
				}
			}
			if len(values) > 1 && overClash {
				for k, old := range held[e.Thing] {
					if old.key == e.key && !old.Withdrawn && old.Value != e.Value {
						writes, held[e.Thing][k].Withdrawn = append(writes, old.withdrawal()), true
					}
				}
			} else if rivals[pending[j]] = rivalOf(e, values); rivals[pending[j]] != "" {
				continue
			}
			// A value that is there already is written again: its first write may have reached only a minority.
			claims, claimed, held[e.Thing] = append(claims, e), append(claimed, pending[j]), append(held[e.Thing], e)
		}
		lost, err := r.try(ctx, claims, writes)
		if err != nil {
			return nil, err
		}
		for _, j := range lost {
			again = append(again, claimed[j])
		}
		slices.Sort(again)
		pending = again
	}
	return rivals, nil
}

func rivalOf(e entry, values []string) string {
	if i := slices.IndexFunc(values, func(v string) bool { return v != e.Value }); i >= 0 {
		return values[i]
	}
	return ""
}

// try writes claims, with other entries, and looks again. It withdraws the claims
// that then have a rival, and returns their places. If it fails, it withdraws them all.
func (r *Roster) try(ctx context.Context, claims, others []entry) (lost []int, err error) {
	var held map[string][]entry
	if err = r.write(ctx, slices.Concat(others, claims)); err == nil {
		held, err = r.read(ctx, thingsOf(claims)...)
	}
	var withdrawals []entry
	for i, e := range claims {
		if err != nil || rivalOf(e, standing(held[e.Thing], e.Attribute)) != "" {
			lost, withdrawals = append(lost, i), append(withdrawals, e.withdrawal())
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawPatience)
	if err != nil {
		// The caller need not wait for a second failure.
		go func() { defer cancel(); _ = r.write(ctx, withdrawals) }() // what stands then is at worst a clash
		return nil, err
	}
	defer cancel()
	return lost, r.write(ctx, withdrawals)
}
