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

// A former site and a rehearsal have the stores' keys, so their tokens are as well signed as the network's. Each has its own roster, though.
// So each token that a store issues has a serial, which the roster records. It says when the token was issued, and under which addresses of the nodes.

const (
	serialAttribute = "serial 1"
	serialFormat    = "%x %d " // the addressing and the Unix time, and then a digest of the request

	replicaPatience = 2 * time.Second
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
	serials, ofRequest := make([]string, len(all)), digest("serial of " + cmp.Or(request, rand.Text()))[:16]
	var entries []entry
	for i, c := range all {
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
// A token that is older than a loss works, since that may have taken its serial. toReport says that the call is one which any source may make.
func (r *Roster) Vouch(ctx context.Context, c trust.Claims, serial string, leased, toReport bool) error {
	if serial == "" {
		return nil // it is the root's, or an earlier release's
	}
	under, issued, ok := parseSerial(serial)
	state := r.store.Board.State()
	if !ok {
		return ErrOtherSite
	} else if under == addressing(state) {
		return nil
	}
	e := entry{key: key{sourcePrefix + c.Name, serialAttribute}, Value: serial}
	p := record.PartitionOf(e.Thing)
	if r.vouched.has(e) || slices.ContainsFunc(state.Losses(), func(l metadata.Loss) bool {
		return issued <= l.Date().Unix() && slices.Contains(l.Partitions, p)
	}) {
		return nil
	}
	recorded := func(ctx context.Context, stale bool) (found, unconfirmed bool, _ error) {
		answers, fresh, err := lookUp.Ask(ctx, r.store, []record.Partition{p}, stale, names{p: {e.Thing}})
		if found = slices.Contains(slices.Concat(answers...), e); found {
			r.vouched.add(e)
		}
		return found, fresh.Unconfirmed, err
	}
	// Any one replica can show that it was recorded, and only a majority that it was not.
	soon, cancel := context.WithTimeout(ctx, replicaPatience)
	defer cancel()
	switch found, _, err := recorded(soon, true); {
	case found:
		return nil
	case err != nil && (toReport || !leased) && state.LatestMap().Knows(under):
		return nil // the network has had those addresses, and its own sources and readers keep their writes and stale reads
	case !leased:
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

// parseSerial reads what serialFormat wrote. Every request comes here, and fmt.Sscanf is slow.
func parseSerial(serial string) (under placement.Addressing, issued int64, ok bool) {
	first, rest, _ := strings.Cut(serial, " ")
	second, _, whole := strings.Cut(rest, " ")
	digest, err := strconv.ParseUint(first, 16, 64)
	issued, again := strconv.ParseInt(second, 10, 64)
	return placement.Addressing(digest), issued, whole && err == nil && again == nil
}

// A serialSet has digests of the serials that Vouch has found in the roster.
type serialSet struct {
	mu      sync.RWMutex
	digests map[[16]byte]struct{}
}

// mostFound bounds their memory, at about 70 MB.
const mostFound = 1 << 21

func digestOf(e entry) [16]byte {
	sum := sha256.Sum256([]byte(e.Thing + "\n" + e.Value))
	return [16]byte(sum[:])
}

func (f *serialSet) has(e entry) bool {
	id := digestOf(e)
	f.mu.RLock()
	defer f.mu.RUnlock()
	_, has := f.digests[id]
	return has
}

func (f *serialSet) add(e entry) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.digests == nil || len(f.digests) >= mostFound {
		f.digests = map[[16]byte]struct{}{}
	}
	f.digests[digestOf(e)] = struct{}{}
}
