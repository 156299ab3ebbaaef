package main

import (
	"context"
	"fmt"
	"os"

	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

// governed is the first argument and the flags of every command that uses a
// network's folder.
type governed struct {
	Folder  string   `arg:"" help:"The network's folder, made by 'entente found'."`
	Offline bool     `help:"Call no store: the nodes have not started, or this machine cannot reach them."`
	URL     []string `help:"Call this store, in place of those in the map." placeholder:"URL"`
	caFlag

	voids bool // the command voids each of a key's documents that it has not seen
	site  takeOverFlag
	final bool // it cannot be undone, so it must know all that a majority knows
}

type caFlag struct {
	CA string `help:"Trust this authority too, for stores that have your agency's own certificate." name:"ca" env:"ENTENTE_CA" placeholder:"FILE"`
}

// begin is admin.Begin, with that authority.
func (f caFlag) begin(ctx context.Context, folder string) (*admin.Session, error) {
	s, err := admin.Begin(ctx, folder)
	if err == nil {
		s.Token = os.Getenv("ENTENTE_TOKEN")
		s.OtherCA, _ = os.ReadFile(f.CA) // the variable may be left from another directory; if the file is needed, Fetch says so
	}
	return s, err
}

type takeOverFlag struct {
	TakeOver  bool `help:"Make this folder's nodes the network's only site: every other machine that runs as this network stands down, and partners shut it out. Never in a rehearsal." xor:"site"`
	Rehearsal bool `help:"Declare that this folder's nodes are a copy of the network. They then work on empty disks, and no other machine stands down. Only with a copy of the folder." xor:"site"`
}

// declare signs what the flags say, and adds a line to what a command has said.
func (f takeOverFlag) declare(n *admin.Network, said string) (string, error) {
	if f.Rehearsal {
		return fmt.Sprintf("%s\nThese nodes are a copy of %s. They reach none of its real nodes, partners or webhooks. Keep its devices away from them.", said, n.Name()), n.Add(n.State.NewRehearsal(n.Root))
	} else if !f.TakeOver {
		return said, nil
	}
	err := n.TakeOver()
	return fmt.Sprintf("%s\nThese nodes are now site %d of %s. Any other machine stands down once this site or a partner reaches it.", said, n.State.Site(n.Name()), n.Name()), err
}

// change brings the folder up to date, runs act, then saves and publishes the
// result. What act returns is printed only once all of that has worked.
func (g *governed) change(ctx context.Context, act func(*admin.Network) (string, error)) error {
	return g.read(ctx, func(s *admin.Session) error {
		if s.Root == nil {
			return admin.ErrNoRoot
		}
		said, err := act(s.Network)
		if err == nil {
			said, err = g.site.declare(s.Network, said)
		}
		if err != nil {
			return err
		}
		if err := s.Commit(ctx); err != nil {
			return err
		}
		fmt.Println(said)
		if g.Offline {
			fmt.Fprintf(os.Stderr, "Nodes that are already running learn of this from: entente sync %s\n", g.Folder)
		}
		return nil
	})
}

// read is change for a command that alters nothing.
func (g *governed) read(ctx context.Context, look func(*admin.Session) error) error {
	s, err := g.begin(ctx, g.Folder)
	if err != nil {
		return err
	}
	defer s.Close()
	if !g.Offline {
		if err := s.Fetch(ctx, g.URL, g.voids || g.final); err != nil {
			if g.voids {
				return fmt.Errorf("%w; nothing was changed; --offline would void what the key has signed that this folder lacks, revocations included", err)
			}
			return fmt.Errorf("%w; nothing was changed; if no node runs yet, add --offline", err)
		}
		warnOfOneStore(s)
	}
	return look(s)
}

func warnOfOneStore(s *admin.Session) {
	if s.FromOneStore {
		fmt.Fprintln(os.Stderr, "Warning: no majority of the stores answered, so this goes by one store, which may lack recent revocations, pauses and other changes. Run it again once a majority is up.")
	}
}

// readDocuments reads files of documents, and checks that each is whole.
func readDocuments(paths ...string) (docs []trust.Document, err error) {
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		some := trust.Split(text)
		if len(some) == 0 {
			return nil, fmt.Errorf("%s is empty", path)
		}
		for i, doc := range some {
			if _, err := doc.Open(); err != nil {
				return nil, fmt.Errorf("%s, document %d: %w; want a network's .public file, byte for byte", path, i+1, err)
			}
		}
		docs = append(docs, some...)
	}
	return docs, nil
}
