package enrolment

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// A former site and a rehearsal have the stores' keys, so their tokens are as well signed as the network's. Each has its own roster, though.
// So a token that can read has a serial, which the roster records. It says when the token was issued, and under which addresses of the nodes.
// A token that can only report has none, since a crew that was enrolled at the wrong site may still have a hazard to tell of.

const (
	serialAttribute = "serial 1"
	serialFormat    = "%x %d " // the addressing and the Unix time, and then a digest of the request

	replicaPatience = 2 * time.Second
)

// ErrOtherSite is why Vouch refuses a token.
var ErrOtherSite = errors.New("the token was issued by a former site or a copy of the network; ask to be enrolled again")

func reads(c trust.Claims) bool {
	return c.Role == trust.RoleReader || c.Role == trust.RoleOfficer || c.Role == trust.RoleRelay
}

// Serials records and returns those of the tokens that some enrolments are to be given. A request that is repeated gets the same ones.
func (r *Roster) Serials(ctx context.Context, all []trust.Claims, request string) ([]string, error) {
	var things []string
	for _, c := range all {
		if reads(c) {
			things = append(things, sourcePrefix+c.Name)
		}
	}
	held, err := r.read(ctx, things...)
	if err != nil {
		return nil, err
	}
	serials, ofRequest := make([]string, len(all)), digest("serial of " + cmp.Or(request, rand.Text()))[:16]
	var entries []entry
	for i, c := range all {
		if !reads(c) {
			continue
		}
		given := standing(held[sourcePrefix+c.Name], serialAttribute)
		if at := slices.IndexFunc(given, func(serial string) bool { return strings.HasSuffix(serial, ofRequest) }); at >= 0 {
			serials[i] = given[at]
		} else {
			serials[i] = fmt.Sprintf(serialFormat, addressing(r.store.Board.State()), time.Now().Unix()) + ofRequest
		}
		// It is saved again in a retry, since the first attempt may have reached no majority.
		entries = append(entries, entry{key: key{sourcePrefix + c.Name, serialAttribute}, Value: serials[i]})
	}
	return serials, r.write(ctx, entries)
}

func addressing(state *metadata.State) placement.Addressing { return state.LatestMap().Addressing() }

// Vouch fails for a token that another site has issued. It asks the roster only about one from under other addresses, and only once.
// A token that is older than a loss works, since that may have taken its serial.
func (r *Roster) Vouch(ctx context.Context, c trust.Claims, serial string, leased bool) error {
	var under placement.Addressing
	var issued int64
	state, e := r.store.Board.State(), entry{key: key{sourcePrefix + c.Name, serialAttribute}, Value: serial}
	if _, known := r.vouched.Load(e); serial == "" || known {
		return nil
	} else if _, err := fmt.Sscanf(serial, serialFormat, &under, &issued); err != nil {
		return ErrOtherSite
	}
	p := record.PartitionOf(e.Thing)
	if under == addressing(state) || slices.ContainsFunc(state.Losses(), func(l metadata.Loss) bool {
		return issued <= l.Date().Unix() && slices.Contains(l.Partitions, p)
	}) {
		return nil
	}
	recorded := func(ctx context.Context, stale bool) (found, unconfirmed bool, _ error) {
		answers, fresh, err := lookUp.Ask(ctx, r.store, []record.Partition{p}, stale, names{p: {e.Thing}})
		if found = slices.Contains(slices.Concat(answers...), e); found {
			r.vouched.Store(e, true)
		}
		return found, fresh.Unconfirmed, err
	}
	// Any one replica can show that it was recorded, and only a majority that it was not.
	soon, cancel := context.WithTimeout(ctx, replicaPatience)
	defer cancel()
	switch found, _, err := recorded(soon, true); {
	case found:
		return nil
	case leased:
	case err != nil && state.LatestMap().Knows(under):
		return nil // the network has had those addresses, and its own readers keep their stale reads
	default:
		return fmt.Errorf("%w: this store does not know the token, but has no majority", rpc.ErrUnavailable)
	}
	switch found, unconfirmed, err := recorded(ctx, false); {
	case found:
		return nil
	case err != nil:
		return err
	case unconfirmed:
		return fmt.Errorf("%w: the token is not known, but %s", rpc.ErrUnavailable, answer.UnconfirmedNote)
	}
	return ErrOtherSite
}
