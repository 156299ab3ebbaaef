package timekeeper

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/trust"
)

// A token is, in unpadded base64url: a format byte, an era (8 bytes), a tick that
// the era had reached (4), a store's key ID (8), and that key's signature of the rest.
// It is signed for backedPurpose if that store's time file was within tokenLead of it, as it is unless the disk fails.
// The store's address follows that purpose, except in the tokens of release 0.3.0.
const (
	tokenFormat   = 1
	tokenPurpose  = "time token"
	backedPurpose = "backed time token"
	tokenSigned   = 1 + 8 + 4 + len(trust.KeyID{})
	tokenSize     = tokenSigned + ed25519.SignatureSize
)

// checkedTokens is how many tokens each of the cache's two generations holds.
const checkedTokens = 1 << 14

var tokenEncoding = base64.RawURLEncoding.Strict()

// ErrBadToken means that a time token proves nothing. Stamp the report without it.
var ErrBadToken = errors.New("unusable time token")

type tokenBody struct {
	era    record.Era
	tick   int32
	backer Backer // if it is backed
}

func (b tokenBody) moment() Moment { return Moment{b.era, int64(b.tick) * timeline.TickMS} }

// tokens spares signatures: a store issues one token for each tick.
type tokens struct {
	mu             sync.Mutex
	last           tokenBody
	text           string
	checked, older map[string]tokenBody
}

// Token returns proof that the network's time has reached Floor, or "" if this
// store does not know the time.
func (k *Keeper) Token() string {
	floor, ok := k.Floor()
	if !ok {
		return ""
	}
	body, purpose := tokenBody{era: floor.Era, tick: timeline.TickAtOrBefore(floor.Earliest)}, tokenPurpose
	rehearses := k.c.Board.State().Rehearses() // its tokens must show the real network nothing
	k.mu.Lock()
	if k.backs(body.moment()) && !rehearses {
		body.backer.Store = k.c.Identity.Node
	}
	k.mu.Unlock()
	c := &k.tokens
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.text == "" || body.era != c.last.era || body.tick > c.last.tick {
		if self, _ := k.homeMap().Store(k.c.Identity.Node); body.backer.Store != "" {
			purpose = backedAt(self.Address)
		}
		key := k.c.Identity.KeyID()
		b := binary.BigEndian.AppendUint64([]byte{tokenFormat}, uint64(body.era))
		b = append(binary.BigEndian.AppendUint32(b, uint32(body.tick)), key[:]...)
		c.last, c.text = body, tokenEncoding.EncodeToString(append(b, k.c.Identity.Sign(purpose, b)...))
		c.note(c.text, body)
	}
	return c.text
}

func backedAt(address string) string { return strings.TrimSpace(backedPurpose + " " + address) }

func (c *tokens) note(text string, body tokenBody) {
	if c.checked == nil || len(c.checked) >= checkedTokens {
		c.older, c.checked = c.checked, map[string]tokenBody{}
	}
	c.checked[text] = body
}

// ShowToken takes a token only as a witness of how far the network's disks had got.
func (k *Keeper) ShowToken(s string) {
	if body, err := k.checkToken(s); err == nil && body.backer.Store != "" {
		k.witness(body.backer, body.moment())
	}
}

// ReadToken returns a time that era in had reached when any store of this network
// issued the token, as Earliest. Latest is unbounded. Errors wrap ErrBadToken.
func (k *Keeper) ReadToken(s string, in record.Era) (*timeline.Reading, error) {
	body, err := k.checkToken(s)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadToken, err)
	}
	earliest := body.moment().MS
	if body.backer.Store != "" {
		k.witness(body.backer, body.moment())
	}
	if body.era != in {
		var related bool
		if earliest, related = k.Order().Floor(k.key(body.era), earliest, k.key(in)); !related {
			return nil, fmt.Errorf("%w: no clock survived from its era to this one", ErrBadToken)
		}
	}
	return &timeline.Reading{Era: in, Earliest: earliest, Latest: timeline.MaxMS}, nil
}

func (k *Keeper) checkToken(s string) (tokenBody, error) {
	if want := tokenEncoding.EncodedLen(tokenSize); len(s) != want {
		return tokenBody{}, fmt.Errorf("it has %d characters, not %d", len(s), want)
	}
	c := &k.tokens
	c.mu.Lock()
	body, ok := c.checked[s]
	if !ok {
		body, ok = c.older[s]
	}
	c.mu.Unlock()
	if ok {
		return body, nil
	}

	b, err := tokenEncoding.DecodeString(s)
	switch {
	case err != nil || len(b) != tokenSize:
		return body, errors.New("it is not base64url")
	case b[0] != tokenFormat:
		return body, fmt.Errorf("it has format %d, and this program reads %d", b[0], tokenFormat)
	}
	state, home, id := k.c.Board.State(), k.c.Identity.Network, trust.KeyID(b[13:tokenSigned])
	verify := func(purpose string) error { return state.Verify(home, id, purpose, b[:tokenSigned], b[tokenSigned:]) }
	signedAt := func(address string) bool { return verify(backedAt(address)) == nil }
	key, _ := state.Key(home, id)
	if body = bodyOf(b); signedAt(state.AddressOf(key.Node)) || signedAt("") {
		body.backer = Backer{Store: key.Node}
	} else if slices.ContainsFunc(state.FormerAddresses(key.Node), signedAt) {
		body.backer = Backer{Store: key.Node, Left: true}
	} else if err := verify(tokenPurpose); err != nil {
		return body, err
	}
	c.mu.Lock()
	c.note(strings.Clone(s), body)
	c.mu.Unlock()
	return body, nil
}

func bodyOf(token []byte) tokenBody {
	return tokenBody{era: record.Era(binary.BigEndian.Uint64(token[1:])), tick: int32(binary.BigEndian.Uint32(token[9:]))}
}

// TokenLabel returns the date by which the network knows a token's moment, or the zero time. It checks no signature.
func TokenLabel(s string) time.Time {
	_, label := TokenMoment(s)
	return label
}

// TokenMoment is TokenLabel, with the token's era. Only the labels of one era are sure to be in order.
func TokenMoment(s string) (record.Era, time.Time) {
	b, err := tokenEncoding.DecodeString(s)
	if err != nil || len(b) != tokenSize || b[0] != tokenFormat {
		return 0, time.Time{}
	}
	body := bodyOf(b)
	return body.era, body.era.Label(time.Duration(body.tick) * record.Tick)
}
