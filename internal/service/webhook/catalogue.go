package webhook

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/mvregister"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/ordering"
	"example.org/entente/internal/store"
)

const (
	hooksThing = store.WebhooksThing
	// The attributes of private things carry the version of their values.
	numberedAttribute = "hook 1" // a hook, of which the highest number stands; release 0.1.0 wrote these
	unlinkedAttribute = "hook 2" // an edit whose hook names no account
	editAttribute     = "hook 3" // an edit

	maxNonce = 64
)

// An edit sets or removes the hook of one name.
type edit struct {
	Hook hook `json:"hook"`
	mvregister.Edit
	Made int64 `json:"made,omitempty"` // in Unix milliseconds, by its store's clock
	// Earlier releases wrote neither of these.
	Version ordering.Version `json:"version,omitempty"`
	Loss    string           `json:"loss,omitempty"` // the last before it
}

// precedence puts first the one that holds, of edits that were made unaware of each other.
func precedence(a, b edit) int { return cmp.Or(cmp.Compare(b.Version, a.Version), strictness(a, b)) }

// strictness orders edits by what they let out, from the least: nothing, then
// nothing home-only. Of equals the later comes first, so that a restore does not bring
// back an old receiver. A wrong clock can then choose between them, but lets no more out.
func strictness(a, b edit) int {
	lets := func(e edit) int {
		switch {
		case e.Hook.URL == "":
			return 0
		case !e.Hook.HomeOnly:
			return 1
		}
		return 2
	}
	return cmp.Or(lets(a)-lets(b), cmp.Compare(b.Made, a.Made), b.Hook.EverySeconds-a.Hook.EverySeconds,
		cmp.Compare(a.Nonce, b.Nonce), cmp.Compare(a.Hook.URL, b.Hook.URL), cmp.Compare(a.Hook.Secret, b.Hook.Secret))
}

// A catalogue is the hooks in force, and the edits that they follow from, by name.
type catalogue struct {
	Hooks  map[string]hook
	Edits  map[string][]edit
	Losses map[string]string // the last before the edit that holds
	Next   uint64            // a number that no record has

	unsure   bool            // a replica that is away may hold a removal
	narrowed map[string]bool // the hooks from which hooks has taken what stays at home
}

func (c catalogue) sorted() []hook {
	return slices.SortedFunc(maps.Values(c.Hooks), func(a, b hook) int { return strings.Compare(a.Name, b.Name) })
}

// catalogueOf gives the same for the same records, in any order.
func catalogueOf(records []record.Record) (catalogue, error) {
	c := catalogue{Hooks: map[string]hook{}, Edits: map[string][]edit{}, Losses: map[string]string{}}
	highest := map[string]uint64{}
	for _, r := range slices.SortedFunc(slices.Values(records), func(a, b record.Record) int { return cmp.Compare(b.Seq, a.Seq) }) {
		var e edit
		c.Next = max(c.Next, r.Seq+1)
		switch stored := []byte(r.Value.Text); {
		case (r.Attribute == editAttribute || r.Attribute == unlinkedAttribute) && wire.Unmarshal(stored, &e) == nil:
		case r.Attribute == numberedAttribute && wire.Unmarshal(stored, &e.Hook) == nil:
			if r.Seq < highest[e.Hook.Name] {
				continue
			}
			highest[e.Hook.Name], e.Nonce = r.Seq, fmt.Sprintf("%d/%.8x", r.Seq, sha256.Sum256(stored))
		default:
			return c, fmt.Errorf("a webhook is stored as %.20q, and this program reads %q", r.Attribute, editAttribute)
		}
		c.Edits[e.Hook.Name] = append(c.Edits[e.Hook.Name], e)
	}
	for name, edits := range c.Edits {
		if standing := mvregister.Standing(edits); len(standing) > 0 {
			if e := slices.MinFunc(standing, precedence); e.Hook.URL != "" {
				c.Hooks[name], c.Losses[name] = e.Hook, e.Loss
			}
		}
	}
	return c, nil
}

var hooksQuery = store.Query[struct{}, catalogue]{
	Name: "webhook/hooks",
	Run: func(_ context.Context, shards []store.Shard, _ struct{}) (catalogue, error) {
		records, err := shards[0].History(hooksThing)
		if err != nil {
			return catalogue{}, err
		}
		return catalogueOf(records)
	},
}

// hooks returns the catalogue, in which no hook that awaits confirmation may name what stays at home.
func (s *Service) hooks(ctx context.Context) (catalogue, error) {
	c, err := s.stored(ctx)
	c.narrowed = map[string]bool{}
	for name, h := range c.Hooks {
		if h.HomeOnly && s.unconfirmed(c, name) {
			h.Account, h.HomeOnly = h.id(), false
			c.Hooks[name], c.narrowed[name] = h, true
		}
	}
	return c, err
}

func (s *Service) stored(ctx context.Context) (catalogue, error) {
	parts, fresh, err := hooksQuery.Ask(ctx, s.store, []record.Partition{record.PartitionOf(hooksThing)}, false, struct{}{})
	if err != nil {
		return catalogue{}, err
	}
	parts[0].unsure = fresh.Unconfirmed
	return parts[0], nil
}

// Set adds a hook, in place of any with its name. It warns of each of its kinds that no thing is of.
func (s *Service) Set(ctx context.Context, w apitypes.Webhook) (warnings []string, err error) {
	h := hook{Name: w.Name, URL: w.URL, Secret: w.Secret, EverySeconds: cmp.Or(w.EverySeconds, DefaultEvery), HomeOnly: w.HomeOnly, Kind: w.Kind, Area: w.Area}
	h.Format, h.Console, h.SMTP, h.From = w.Format, strings.TrimSuffix(w.Console, "/"), w.SMTP, w.From
	if w.On != apitypes.OnQueue {
		h.On = w.On
	}
	if err := h.check(); err != nil {
		return nil, fmt.Errorf("%w: %w", rpc.ErrRefused, err)
	}
	if watch, watches := h.watch(); watches {
		if warnings, err = s.reader.CheckWatch(ctx, watch); err != nil {
			return nil, err
		}
	}
	return warnings, s.change(ctx, w.Name, w.Nonce, func(hook) (hook, error) { return h, nil })
}

// Remove ends the hook with this name. It is recorded even if there is none, so
// that it also ends one that is on its way.
func (s *Service) Remove(ctx context.Context, w apitypes.WebhookName) error {
	return s.change(ctx, w.Name, w.Nonce, func(hook) (hook, error) { return hook{Name: w.Name}, nil })
}

// change replaces the hook of a name with the one that next makes of it.
func (s *Service) change(ctx context.Context, name, nonce string, next func(hook) (hook, error)) error {
	if err := trust.CheckName(name); err != nil {
		return fmt.Errorf("%w: name: %w", rpc.ErrRefused, err)
	}
	if len(nonce) > maxNonce {
		return fmt.Errorf("%w: nonce: may have %d bytes", rpc.ErrRefused, maxNonce)
	}
	change, err := ordering.Begin(ctx, s.store)
	if err != nil {
		return err
	}
	c, err := s.stored(ctx)
	if err != nil {
		return err
	}
	h, err := next(c.Hooks[name])
	if err != nil {
		return err
	}
	edits, last := c.Edits[name], ordering.Version(0)
	for _, e := range edits {
		last = max(last, e.Version)
	}
	e := edit{h, mvregister.Replace(mvregister.Standing(edits)), time.Now().UnixMilli(), change.Above(last), ordering.LastLoss(s.store.Board.State())}
	e.Nonce = cmp.Or(nonce, e.Nonce)
	if was := c.Hooks[h.Name]; h.URL != "" && was.URL == h.URL && was.On == h.On {
		e.Hook.Account, e.Hook.Losses = was.id(), was.Losses
	} else if h.URL != "" {
		e.Hook.Account, e.Hook.Losses = fmt.Sprintf("%.12x", sha256.Sum256([]byte(h.Name+"\n"+h.URL+"\n"+e.Nonce))), s.reader.Losses()
	}
	if i := slices.IndexFunc(edits, func(e edit) bool { return e.Nonce == nonce }); i >= 0 {
		if h.Account, h.Losses = edits[i].Hook.Account, edits[i].Hook.Losses; edits[i].Hook != h {
			return fmt.Errorf("%w: nonce: another change of this webhook had it", rpc.ErrRefused)
		}
		e = edits[i] // saved again, since the first attempt may have reached no majority
	} else if _, held := c.Hooks[h.Name]; !held && h.URL != "" && len(c.Hooks) >= MaxHooks {
		return fmt.Errorf("%w: name: a network may have %d webhooks; remove one first", rpc.ErrRefused, MaxHooks)
	} else if err := change.MayReplace(ctx, last); err != nil {
		return err
	}
	return s.save(ctx, hooksThing, editAttribute, c.Next, wire.MustMarshal(e))
}
