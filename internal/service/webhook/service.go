package webhook

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/feeds"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/service/registers"
	"example.org/entente/internal/store"
)

const (
	lookEvery = 2 * time.Second
	// askTimeout is how long a silent store keeps the next from taking its turn.
	askTimeout = 3 * time.Second
)

var alarmFailing = alarm.Declare("webhook_failing", alarm.Page)

// callSenders asks a store how each hook that it knows of is going, by id.
const callSenders rpc.Method[struct{}, map[string]apitypes.WebhookSender] = "webhook/senders"

// A Service keeps a network's hooks through one store, and sends their messages.
//
// The stores that hold the hooks are the candidates to send, in the map's order.
// Each sends unless an earlier one says that it is doing so. There is no lease, so
// two may send at once for a moment; the same news then has the same message id.
type Service struct {
	store   *store.Store
	reader  *query.Reader
	outside http.RoundTripper
	notices *registers.Table // by hook: the troubles of which people have been told

	// Links and Feeds are where those troubles are seen. Set them before Run.
	Links func() answer.Links
	Feeds *feeds.Service

	mu      sync.Mutex
	senders map[hook]*sender
}

// New returns a store's Service. Without a transport to the outside it sends nothing.
func New(s *store.Store, reader *query.Reader, outside http.RoundTripper) *Service {
	return &Service{store: s, reader: reader, outside: outside, notices: registers.New(s, "webhook-notices"), senders: map[hook]*sender{}}
}

// Register adds the calls that other stores make.
func (s *Service) Register(home *http.ServeMux) {
	hooksQuery.Register(s.store, home)
	pageQuery.Register(s.store, home)
	namesQuery.Register(s.store, home)
	s.notices.Register(home)
	callSenders.Handle(home, func(ctx context.Context, _ struct{}) (map[string]apitypes.WebhookSender, error) {
		if rpc.Caller(ctx).Role != trust.RoleStore {
			return nil, fmt.Errorf("%w: only a store may ask about webhooks", rpc.ErrForbidden)
		}
		return s.statuses(hook.id), nil
	})
}

// Senders returns how this store is doing with each hook, by name.
func (s *Service) Senders() map[string]apitypes.WebhookSender {
	return s.statuses(func(h hook) string { return h.Name })
}

func (s *Service) statuses(key func(hook) string) map[string]apitypes.WebhookSender {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := map[string]apitypes.WebhookSender{}
	for h, sender := range s.senders {
		all[key(h)] = sender.status()
	}
	return all
}

// isFailing reports whether a hook has delivered nothing for giveWay, or some recipient has not got its last message.
func isFailing(s apitypes.WebhookSender) bool {
	return s.Error != "" && (s.FailingSeconds == 0 || time.Duration(s.FailingSeconds)*time.Second > giveWay)
}

func (s *Service) failing() map[string]string {
	raised := map[string]string{}
	for name, sender := range s.Senders() {
		if isFailing(sender) {
			raised["webhook "+name] = fmt.Sprintf("The messages of the webhook %s are not reaching everybody: %.300s.", name, sender.Error)
		}
	}
	return raised
}

// Run keeps a sender for each hook while this store is a candidate, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	s.store.Alarms.Watch(alarmFailing, s.failing)
	var asked []string
	for s.outside != nil && host.Sleep(ctx, lookEvery) {
		var c catalogue
		if slices.ContainsFunc(s.candidates(), s.isSelf) {
			var err error
			if c, err = s.hooks(ctx); err != nil {
				continue // the senders meet the same trouble, and tell of it
			}
		}
		asked = s.askToConfirm(c, asked)
		s.mu.Lock()
		for h, old := range s.senders {
			if c.Hooks[h.Name] != h {
				old.stop()
				delete(s.senders, h)
			}
		}
		for _, h := range c.Hooks {
			if s.senders[h] == nil {
				life, stop := context.WithCancel(ctx)
				fresh := &sender{service: s, hook: h, stop: stop, account: newAccount(h)}
				s.senders[h] = fresh
				running.Go(func() { fresh.run(life) })
				if h.isForPeople() {
					running.Go(func() { fresh.tellOfTroubles(life) })
				}
			}
		}
		s.mu.Unlock()
	}
}

func (s *Service) isSelf(n placement.Node) bool { return n.Name == s.store.Identity.Node }

func (s *Service) candidates() (nodes []placement.Node) {
	if m := s.store.Board.State().Map(s.store.Identity.Network); m != nil {
		for _, name := range m.Replicas(record.PartitionOf(hooksThing)) {
			node, _ := m.Store(name) // a map's replicas are its own stores
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (s *Service) ask(ctx context.Context, n placement.Node) (map[string]apitypes.WebhookSender, error) {
	if s.isSelf(n) {
		return s.statuses(hook.id), nil
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return callSenders.Call(ctx, rpc.At(s.store.Transport, n.Name, n.Address), struct{}{})
}

// coveredEarlier reports whether a candidate before this store is seeing to a hook.
// One that answers but has not heard of the hook gets a moment to. One that is unfit comes after all that are fit.
func (s *Service) coveredEarlier(ctx context.Context, id string) bool {
	fit := func(n placement.Node) bool { return !store.Peers(s.store).Get(n.Name).Unfit() }
	if !fit(placement.Node{Name: s.store.Identity.Node}) && slices.ContainsFunc(s.candidates(), fit) {
		return true
	}
	for _, n := range s.candidates() {
		if s.isSelf(n) {
			break
		} else if !fit(n) {
			continue
		}
		senders, err := s.ask(ctx, n)
		if _, knows := senders[id]; err == nil && !knows && host.Sleep(ctx, 2*lookEvery) {
			senders, _ = s.ask(ctx, n) // silence is no cover
		}
		if status, knows := senders[id]; knows && time.Duration(status.FailingSeconds)*time.Second < giveWay {
			return true
		}
	}
	return false
}

// List returns the hooks, each with the state of the stores that may send it.
func (s *Service) List(ctx context.Context) ([]apitypes.WebhookState, error) {
	c, err := s.stored(ctx)
	if err != nil {
		return nil, err
	}
	brief, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	hooks := c.sorted()
	states := make([]apitypes.WebhookState, len(hooks))
	for i, h := range hooks {
		states[i] = apitypes.WebhookState{Name: h.Name, URL: h.URL, EverySeconds: h.EverySeconds, HomeOnly: h.HomeOnly, Senders: []apitypes.WebhookSender{}}
		states[i].On, states[i].Kind, states[i].Area = cmp.Or(h.On, apitypes.OnQueue), h.Kind, h.Area
		states[i].Format, states[i].Unconfirmed = h.Format, s.fromBeforeALoss(c, h.Name)
		if _, warnings, err := s.reader.WatchedArea(brief, h.Area); err == nil { // its senders tell of an error
			states[i].Warnings = warnings
		}
	}
	for _, n := range s.candidates() {
		senders, err := s.ask(ctx, n)
		for i, h := range hooks {
			status := senders[h.id()]
			if status.Store = n.Name; err != nil {
				status.Error = "the store does not answer"
			}
			states[i].Senders = append(states[i].Senders, status)
		}
	}
	return states, nil
}
