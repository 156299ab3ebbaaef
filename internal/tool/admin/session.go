package admin

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
)

const (
	lockFile = "lock"
	// formerTokensFile holds a token of each root whose rotation may not have been
	// published. Until it is, the running network knows no later root.
	formerTokensFile = "former.tokens"

	callTimeout = 10 * time.Second
	// majorityTimeout is how long a command that can do without a majority waits for one.
	majorityTimeout = 5 * time.Second
	// publishBatch keeps one request under the API's limit on size.
	publishBatch = 2 << 20
)

// A Session is one command's hold on a network's folder, and on the running
// network if it has called Fetch.
type Session struct {
	*Network
	// OtherCA is the PEM of authorities that Fetch trusts besides the network's own.
	OtherCA []byte
	// Token is an operator's, for a folder with no root key. The folder's own is tried first.
	Token string
	// FromOneStore means that Fetch reached no majority, so the folder may lack what was published lately.
	FromOneStore bool

	dir   string
	lock  *flock.Flock
	first *trust.Root // the root when the session began

	urls []string
	live map[trust.DocumentID]bool // what the store that answered holds
}

// Begin loads a folder, and keeps other commands out of it until Close.
func Begin(ctx context.Context, dir string) (*Session, error) {
	if _, err := os.Stat(filepath.Join(dir, PublicKeyFile)); err != nil {
		return nil, fmt.Errorf("%s is not a network's folder: %w", dir, err)
	}
	s := &Session{dir: dir, lock: flock.New(filepath.Join(dir, lockFile))}
	if _, err := s.lock.TryLockContext(ctx, 50*time.Millisecond); err != nil {
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	var err error
	if s.Network, err = Load(dir); err != nil {
		s.Close()
		return nil, err
	}
	s.first = s.Root
	return s, nil
}

// Close lets other commands in.
func (s *Session) Close() { _ = s.lock.Unlock() } // the lock ends with the process in any case

// commandToken has a name that nobody can have revoked.
func commandToken(root *trust.Root) string {
	token, _ := root.Token(trust.Claims{Role: trust.RoleOperator, Name: "command-" + rand.Text()}) // these claims are valid
	return token
}

func (s *Session) formerTokens() []string {
	text, _ := host.ReadFile(host.Dir(s.dir), formerTokensFile) // there are usually none
	return strings.Fields(string(text))
}

func (s *Session) tokens() []string {
	if s.Root != nil {
		return append(s.formerTokens(), commandToken(s.Root))
	}
	kept, _ := host.ReadFile(host.Dir(s.dir), TokenFile) // a copy for reading has none
	return append(s.formerTokens(), strings.Fields(string(kept)+" "+s.Token)...)
}

// Pause has a store pause a partner, which takes no root key. Call Fetch first.
func (s *Session) Pause(ctx context.Context, partner string) error {
	return s.call(func(api *client.Client) error { return api.Pause(ctx, partner) })
}

// Fetch takes in the documents of the running network, from these stores or
// else from those in the map. It asks a majority. Unless all are wanted it then makes do with
// one store, so that a map can be mended without a majority, and sets FromOneStore.
func (s *Session) Fetch(ctx context.Context, urls []string, all bool) error {
	if s.urls = urls; len(urls) == 0 {
		s.urls = s.URLs()
	}
	var docs [][]byte
	err := s.call(func(api *client.Client) (err error) {
		patient := ctx
		if !all {
			var cancel context.CancelFunc
			patient, cancel = context.WithTimeout(ctx, majorityTimeout)
			defer cancel()
		}
		docs, err = api.Documents(patient)
		if s.FromOneStore = err != nil && !all && !client.Refused(err); s.FromOneStore {
			docs, err = api.Documents(ctx, client.Stale())
		}
		return err
	})
	if _, unknown := errors.AsType[x509.UnknownAuthorityError](err); unknown {
		return fmt.Errorf("fetch documents: %w; if the store has your agency's own certificate, name its authority's file in ENTENTE_CA", err)
	} else if err != nil {
		return fmt.Errorf("fetch documents: %w", err)
	}
	s.live = map[trust.DocumentID]bool{}
	fetched := make([]trust.Document, len(docs))
	for i, doc := range docs {
		fetched[i], s.live[trust.Document(doc).ID()] = doc, true
	}
	return s.TakeIn(fetched)
}

// TakeIn saves in the folder the documents that the running network holds.
func (s *Session) TakeIn(fetched []trust.Document) error {
	if merged, _ := s.State.Add(fetched...); merged.Rehearses() && !s.State.Rehearses() {
		return errors.New("the store is of a rehearsal, and this folder is not; use the rehearsal's own copy of the folder")
	}
	s.running = fetched
	rotations := len(s.State.Rotations())
	withdrawn := s.withdrawRivals(fetched)
	// What an unpublished rotation or retirement has voided is rightly left out. A
	// real contradiction shows when the stores refuse this folder's side of it.
	_ = s.Add(s.lessFormerLosses(fetched)...)
	if len(s.State.Rotations()) != rotations && s.Root != nil {
		return errors.New("the root has been rotated since this folder was copied")
	}
	// The next command may ask a store that is behind this one, and must not know less.
	if err := s.Save(s.dir); err != nil || !withdrawn {
		return err
	}
	return ErrWithdrawn
}

// lessFormerLosses leaves out the losses of a machine that has not heard of a move. Its store may have left it, with a whole disk.
func (s *Session) lessFormerLosses(fetched []trust.Document) []trust.Document {
	if s.State.Moves() == 0 {
		return fetched
	}
	if running, _ := metadata.Build(s.State.Anchor(), fetched...); running.Moves() < s.State.Moves() {
		return metadata.WithoutLosses(fetched)
	}
	return fetched
}

// ErrWithdrawn means that Fetch has taken unpublished maps out of the folder. It does not recur.
var ErrWithdrawn = errors.New("another copy of this folder has published a map of the same version as one that was signed here, " +
	"so this one's unpublished maps are withdrawn: do not start their new nodes, and make those changes again under new names")

// withdrawRivals forgets the maps that the running network would refuse.
func (s *Session) withdrawRivals(live []trust.Document) bool {
	running, _ := metadata.Build(s.State.Anchor(), live...) // it is usable whatever it left out
	rivals := running.Rivals(s.State.Documents())
	if len(rivals) > 0 {
		s.State, _ = metadata.Build(s.State.Anchor(), slices.DeleteFunc(s.State.Documents(), func(doc trust.Document) bool {
			return slices.ContainsFunc(rivals, func(rival trust.Document) bool { return rival.ID() == doc.ID() })
		})...)
	}
	return len(rivals) > 0
}

// call tries each root's token, oldest first. Publishing a rotation voids the
// token that it was sent with, so a repeat of that very call needs the next. That
// may reach a store which the rotation has not, so the tokens go round again.
func (s *Session) call(try func(*client.Client) error) error {
	const rounds = 10
	tokens := s.tokens()
	if len(tokens) == 0 {
		return errors.New("the folder has no root key, so set ENTENTE_TOKEN to an operator's token")
	} else if len(tokens) > 1 && s.Root != nil {
		tokens = slices.Repeat(tokens, rounds)
	}
	var err error
	for _, token := range tokens {
		var api *client.Client
		if api, err = client.New(client.Config{URLs: s.urls, Token: token, CA: slices.Concat(s.CA.Public, s.OtherCA), Timeout: callTimeout}); err != nil {
			return err
		}
		err = try(api)
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Status != http.StatusUnauthorized {
			return err
		}
	}
	if s.Root == nil {
		return fmt.Errorf("the folder has no root key, and ENTENTE_TOKEN must be an operator's token: %w", err)
	}
	return fmt.Errorf("the stores do not know this root key; either the folder is older than a rotation, or they have lost their disks and need nodes/NAME/documents from it: %w", err)
}

// Alarms returns those of the running network. Call Fetch first.
func (s *Session) Alarms(ctx context.Context) (raised []alarm.Alarm, err error) {
	err = s.call(func(api *client.Client) error {
		all, err := api.Alarms(ctx)
		if err == nil {
			raised = all.Alarms
		}
		return err
	})
	return raised, err
}

// Unheard returns, sorted, the members that a store cannot confirm to have heard of the network's pauses. Call Fetch first.
func (s *Session) Unheard(ctx context.Context) (members []string, err error) {
	err = s.call(func(api *client.Client) error {
		links, err := api.Links(ctx)
		if err == nil {
			members = slices.DeleteFunc(slices.Sorted(maps.Keys(links.Partners)), func(name string) bool { return !links.Partners[name].Unheard })
		}
		return err
	})
	return members, err
}

// Commit saves the folder. After Fetch, it then sees that a majority of the stores have all that the folder has decided.
func (s *Session) Commit(ctx context.Context) error {
	if s.live != nil && s.State.Rehearses() {
		running, _ := metadata.Build(s.State.Anchor(), s.running...) // it is usable whatever it left out
		if err := metadata.CheckNotDrawnIn(running, s.State.Documents()); err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
	}
	if s.Root != s.first {
		tokens := strings.Join(append(s.formerTokens(), commandToken(s.first)), "\n")
		if err := nodefolder.WriteFiles(s.dir, nodefolder.File{Name: formerTokensFile, Bytes: []byte(tokens + "\n")}); err != nil {
			return err
		}
	}
	if err := s.Save(s.dir); err != nil || s.live == nil {
		return err
	}
	if err := s.publish(ctx); err != nil {
		return fmt.Errorf("saved in %s but not published; run 'entente sync %s': %w", s.dir, s.dir, err)
	}
	return os.RemoveAll(filepath.Join(s.dir, formerTokensFile))
}

func (s *Session) publish(ctx context.Context) error {
	unsure := s.Unconfirmed(func(id trust.DocumentID) bool { return s.live[id] })
	return s.call(func(api *client.Client) error { return Publish(ctx, api, unsure) })
}

// Unconfirmed returns the documents to publish, given those that one store has shown. That is no
// proof that a majority holds them, so whatever governs the network is published again.
func (n *Network) Unconfirmed(shown func(trust.DocumentID) bool) (docs []trust.Document) {
	for _, h := range n.State.Held() {
		if !shown(h.ID) || h.Governs() && h.Anchor == n.State.Anchor() || h.OfTreaty() {
			docs = append(docs, h.Document)
		}
	}
	return docs
}

// Publish hands documents to a running network, those that others depend on first.
func Publish(ctx context.Context, api *client.Client, docs []trust.Document) error {
	for len(docs) > 0 {
		var batch [][]byte
		for _, doc := range trust.FirstBatch(docs, publishBatch) {
			batch = append(batch, doc)
		}
		if err := api.Publish(ctx, batch...); err != nil {
			return err
		}
		docs = docs[len(batch):]
	}
	return nil
}
