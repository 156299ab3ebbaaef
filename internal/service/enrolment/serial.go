package enrolment

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// A former site and a copy have the stores' keys, so their tokens are as well signed as the network's. Each has its own roster, though.
// So each token that a store issues has a serial, which the roster records. It says when the token was issued, and under which addresses of the nodes.

const (
	serialAttribute = "serial 1"
	serialFormat    = "%x %d %d " // the addressing, the Unix times by the store's clock and the network's, and then a digest of the request

	// savedWithin is how long after its date a serial may have been saved, and so be missing from a backup.
	savedWithin = 5 * time.Second
)

// ErrOtherSite is why Vouch refuses a token.
var ErrOtherSite = errors.New("the token was issued by a former site or a copy of the network; ask to be enrolled again")

// Serials records and returns those of the tokens that some enrolments are to be given. A request that is repeated gets the same ones.
func (r *Roster) Serials(ctx context.Context, all []trust.Claims, request string) ([]string, error) {
	var things []string
	for i := 0; i < len(all) && request != ""; i++ {
		things = append(things, sourcePrefix+all[i].Name)
	}
	held, err := r.read(ctx, things...)
	if err != nil {
		return nil, err
	}
	now, err := r.store.Keeper.Now(ctx)
	if err != nil {
		return nil, err
	}
	dated := now.Era.Label(time.Duration(now.Latest) * time.Millisecond)
	serials, ofRequest := make([]string, len(all)), digest("serial of " + cmp.Or(request, rand.Text()))[:16]
	var entries []entry
	for i, c := range all {
		given := standing(held[sourcePrefix+c.Name], serialAttribute)
		if at := slices.IndexFunc(given, func(serial string) bool { return strings.HasSuffix(serial, ofRequest) }); at >= 0 {
			serials[i] = given[at]
		} else {
			serials[i] = fmt.Sprintf(serialFormat, addressing(r.store.Board.State()), time.Now().Unix(), dated.Unix()) + ofRequest
		}
		// It is saved again in a retry, since the first attempt may have reached no majority.
		entries = append(entries, entry{key: key{sourcePrefix + c.Name, serialAttribute}, Value: serials[i]})
	}
	return serials, r.write(ctx, entries)
}

func addressing(state *metadata.State) placement.Addressing { return state.LatestMap().Addressing() }

// An issuance is what a store's token says of its making, and what that left in the roster.
type issuance struct {
	entry       entry
	under       placement.Addressing
	wall, dated time.Time // by the store's clock and the network's; zero if it has no serial
}

// issuanceOf reads what serialFormat wrote, or release 0.4.0, which gave one time. Earlier releases gave no serials, and left only the enrolment.
func issuanceOf(c trust.Claims, serial string, present placement.Addressing) (_ issuance, ok bool) {
	if serial == "" {
		return issuance{entry: entry{key: key{sourcePrefix + c.Name, standingAttribute}, Value: standingOf(c)}, under: present}, true
	}
	fields := strings.Split(serial, " ")
	if len(fields) < 3 {
		return issuance{}, false
	}
	under, err := strconv.ParseUint(fields[0], 16, 64)
	wall, second := strconv.ParseInt(fields[1], 10, 64)
	dated, third := strconv.ParseInt(fields[len(fields)-2], 10, 64)
	return issuance{
		entry: entry{key: key{sourcePrefix + c.Name, serialAttribute}, Value: serial},
		under: placement.Addressing(under), wall: time.Unix(wall, 0), dated: time.Unix(dated, 0),
	}, cmp.Or(err, second, third) == nil
}

func (i issuance) isOlderThan(loss time.Time) bool {
	return !i.wall.After(loss) || !i.dated.After(loss)
}

// IssuedBefore reports whether a token may be older than one of some losses, and by how much the network's time then lagged the store's wall clock.
func IssuedBefore(token string, losses []metadata.Loss) (lag time.Duration, older bool) {
	_, serial := trust.IssueOf(token)
	i, _ := issuanceOf(trust.Claims{}, serial, 0) // one that gives no time is older than any
	return i.wall.Sub(i.dated), slices.ContainsFunc(losses, func(l metadata.Loss) bool { return i.isOlderThan(l.Date()) })
}

// isIn reports whether a backup would have the token's record, if the network had issued it.
func (i issuance) isIn(backup *metadata.Restoration, m *placement.Map) bool {
	if i.dated.IsZero() {
		return backup.Version > 0 // by then every token had a serial
	}
	return i.dated.Add(savedWithin).Before(backup.At) || m.Precedes(i.under, backup.Under)
}

// isAmong reports whether some entries of its name record the token.
// One with no serial needs an early enrolment, and more of those than release 0.4.0 gave serials for.
func (i issuance) isAmong(entries []entry) bool {
	matches := func(e entry) bool { return e.key == i.entry.key && e.Value == i.entry.Value }
	if i.entry.Attribute == serialAttribute {
		return slices.ContainsFunc(entries, matches)
	}
	early := slices.DeleteFunc(entries, func(e entry) bool { return !e.Early })
	enrolments := 0
	for _, e := range early {
		if e.Attribute == standingAttribute {
			enrolments++
		}
	}
	return slices.ContainsFunc(early, matches) && enrolments > len(standing(early, serialAttribute))
}

// Vouch fails for a token that another site has issued. It asks the roster once for each token that is the network's own.
// One whose record a loss may have taken works. toReport says that the call is one which any source may make.
func (r *Roster) Vouch(ctx context.Context, c trust.Claims, token string, leased, toReport bool) error {
	if r.vouched.has(token) {
		return nil
	}
	state := r.store.Board.State()
	signer, serial := trust.IssueOf(token)
	if state.WasRoot(signer) {
		return nil
	}
	i, ok := issuanceOf(c, serial, addressing(state))
	if !ok {
		return ErrOtherSite
	}
	p := record.PartitionOf(i.entry.Thing)
	if metadata.MayHaveLost(state, p, i.isOlderThan, func(backup *metadata.Restoration) bool { return i.isIn(backup, state.LatestMap()) }) {
		return nil
	}
	recorded := func(ctx context.Context, stale bool) (found bool, _ answer.Freshness, _ error) {
		answers, fresh, err := lookUp.Ask(ctx, r.store, []record.Partition{p}, stale, names{p: {i.entry.Thing}})
		if found = i.isAmong(slices.Concat(answers...)); found {
			r.vouched.add(token)
		}
		return found, fresh, err
	}
	// Any one replica can show that it was recorded, and only a majority that it was not.
	found, fresh, err := recorded(ctx, true)
	if found {
		return nil
	}
	// With no replica, the network's own sources and readers keep their writes and stale reads. With one, that may never have had the serial.
	here := i.under == addressing(state)
	doubted := err != nil && (here || (toReport || !leased) && state.LatestMap().Knows(i.under)) || fresh.Stale && here && toReport
	switch {
	case doubted && !r.store.ReachesMajority(p):
		return ctx.Err()
	case !doubted && !leased:
		return fmt.Errorf("%w: this store does not know the token, but has no majority", rpc.ErrUnavailable)
	}
	switch found, fresh, err := recorded(ctx, false); {
	case found:
		return nil
	case err != nil && doubted && !errors.Is(err, rpc.ErrOverloaded):
		return ctx.Err() // they are there, but make no majority
	case err != nil:
		return err
	case fresh.Unconfirmed:
		return fmt.Errorf("%w: the token is not known, but %s", rpc.ErrUnavailable, answer.UnconfirmedNote)
	}
	return ErrOtherSite
}

// A tokenSet has digests of the tokens that Vouch has found in the roster.
type tokenSet struct {
	mu      sync.RWMutex
	digests map[[16]byte]struct{}
}

// mostFound bounds their memory, at about 70 MB.
const mostFound = 1 << 21

func digestOf(token string) [16]byte {
	sum := sha256.Sum256([]byte(token))
	return [16]byte(sum[:])
}

func (f *tokenSet) has(token string) bool {
	id := digestOf(token)
	f.mu.RLock()
	defer f.mu.RUnlock()
	_, has := f.digests[id]
	return has
}

func (f *tokenSet) add(token string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.digests == nil || len(f.digests) >= mostFound {
		f.digests = map[[16]byte]struct{}{}
	}
	f.digests[digestOf(token)] = struct{}{}
}
