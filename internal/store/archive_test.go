package store_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/inspect"
)

// keyring has every network's root key.
func (w *world) keyring() (ring trust.Keyring) {
	for _, n := range w.networks {
		ring = append(ring, n.operator.Root.Keyring()...)
	}
	return ring
}

func entriesOf(w *world, file []byte) (label archive.Label, entries []archive.Entry) {
	r, err := archive.NewReader(bytes.NewReader(file))
	w.must(err)
	w.must(r.Unlock(w.keyring().Decrypt))
	for e, err := r.Next(); !errors.Is(err, io.EOF); e, err = r.Next() {
		w.must(err)
		entries = append(entries, e)
	}
	return r.Label, entries
}

func blocksOf(w *world, file []byte) (blocks []*block.Block) {
	_, entries := entriesOf(w, file)
	for _, e := range entries {
		if e.Block != nil {
			blocks = append(blocks, e.Block)
		}
	}
	return blocks
}

// rewrite returns an archive with other entries, as its maker could have written it.
func rewrite(w *network, file []byte, change func([]archive.Entry) []archive.Entry) []byte {
	var out bytes.Buffer
	label, entries := entriesOf(w.world, file)
	a, err := archive.NewWriter(&out, label, w.identity(), w.stores[0].Board.State().Recipients(cmp.Or(label.For, label.Network)))
	w.must(err)
	for _, e := range change(entries) {
		w.must(a.Write(e))
	}
	w.must(a.Close())
	return out.Bytes()
}

func isBlock(e archive.Entry) bool { return e.Block != nil }

func (n *network) backup() []byte {
	var file bytes.Buffer
	n.must(n.api().Backup(n.Context(), &file))
	return file.Bytes()
}

func (n *network) carryOut(to *network, all bool) []byte {
	var file bytes.Buffer
	n.must(n.api().CarryOut(n.Context(), &file, to.name, all))
	return file.Bytes()
}

func (n *network) carryIn(file []byte) client.Loaded {
	n.Helper()
	loaded, err := n.api().CarryIn(n.Context(), bytes.NewReader(file))
	n.must(err)
	return loaded
}

func (n *network) restore(file []byte) client.Loaded {
	n.Helper()
	loaded, err := n.api().Restore(n.Context(), bytes.NewReader(file))
	if n.must(err); loaded.Lacking > 0 || len(loaded.Refused) > 0 {
		n.Fatalf("restored %+v", loaded)
	}
	return loaded
}

// keepSecrets saves what must never leave the network: a home-only report and two enrolments, one revoked.
func (n *network) keepSecrets() {
	secret := n.report("crew", 2, "depot/secret", "open")
	secret.HomeOnly = true
	n.save(secret)
	for _, name := range []string{"crew-7", "crew-8"} {
		_, err := n.api().Enrol(n.Context(), client.Enrolment{Name: name, Authority: "Roads", Level: treaty.ExampleLevel(n.name, 2)})
		n.must(err)
	}
	_, err := n.api().RevokeAs(n.Context(), client.Revocation{Name: "crew-8", Disclose: true})
	n.must(err)
}

func TestBackupBringsBackANetworkThatLostEveryDisk(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(5)
		a.populate(600)
		b.populate(100)
		a.keepSecrets()
		w.await(time.Minute, a.holds(counts{a.name: 600, b.name: 100}))
		w.cut(a, b, memnet.Reset)
		a.stores[4].stop()
		a.populate(49)
		last := a.report("crew", 2, "bridge/last", "closed")
		a.save(last)
		time.Sleep(time.Second)
		file, before := a.backup(), a.status()
		if report, err := inspect.Archive(bytes.NewReader(file), w.keyring()); err != nil || len(report.Problems) > 0 || report.Sealed < 751 {
			w.Fatalf("the backup is %+v, %v", report, err)
		}

		a.loseEveryDisk()
		a.claim()
		a.populate(10)
		if loaded := a.restore(file); loaded.Added < 751 || loaded.Documents == 0 {
			w.Errorf("restored %+v", loaded)
		}
		w.must(a.holds(counts{a.name: before.Observations[a.name] + 10, b.name: 100})())
		if fact := a.fact("depot/secret"); fact.Value.Text != "open" {
			w.Errorf("the home-only report is %+v", fact)
		}
		if !a.stores[1].Board.State().SourceRevoked(a.name, "crew-8") {
			w.Error("a revocation is lost")
		}
		if _, err := a.api().Enrol(w.Context(), client.Enrolment{Name: "crew-7", Authority: "Other", Level: treaty.ExampleLevel(a.name, 4)}); err == nil {
			w.Error("an enrolment is lost")
		}
		// The backup has each store's word that it has run, which the store has since said again, and that may still be spreading.
		w.await(time.Minute, func() error {
			for _, m := range a.stores {
				for _, other := range a.stores {
					if !m.Board.State().RanAt(other.name, other.name+":1") {
						return fmt.Errorf("%s has not heard that %s has run", m.name, other.name)
					}
				}
			}
			return nil
		})
		if again := a.restore(file); again.Added != 0 || again.Documents != 0 {
			w.Errorf("a second restore gave %+v", again)
		}

		time.Sleep(time.Second)
		next, tick := a.report("crew", 2, "bridge/last", "open").Stamp, record.Tick.Milliseconds()
		floor, related := a.stores[0].Keeper.Order().Floor(
			timeline.EraKey{Network: a.name, Era: next.Era}, int64(next.Earliest)*tick, timeline.EraKey{Network: a.name, Era: last.Stamp.Era})
		if next.Era == last.Stamp.Era || !related || floor <= int64(last.Stamp.Latest)*tick {
			w.Errorf("a report after the restore, %+v, is not provably later than one before the backup, %+v", next, last.Stamp)
		}

		// What was restored is passed on, and survives a restart.
		w.cut(a, b, memnet.Whole)
		all := counts{a.name: 660, b.name: 100}
		w.await(time.Minute, b.holds(all))
		a.halt()
		a.start()
		if w.must(a.holds(all)()); a.status().HoldingsDigest != b.status().HoldingsDigest {
			w.Error("the networks hold different records")
		}
		if _, err := b.api().Fact(w.Context(), "depot/secret", "status"); !client.NotFound(err) {
			w.Errorf("the partner's answer on a restored home-only report is %v", err)
		}
	})
}

func TestANetworkThatLostEveryDiskRefillsFromItsPartner(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		a.populate(500)
		b.populate(100)
		w.await(time.Minute, b.holds(counts{a.name: 500, b.name: 100}))
		a.loseEveryDisk()
		w.must(a.api().AcceptLoss(w.Context()))
		a.populate(20)
		all := counts{a.name: 520, b.name: 100}
		w.await(time.Minute, a.holds(all))
		w.await(time.Minute, b.holds(all))
		w.await(time.Minute, func() error {
			if x, y := a.status(), b.status(); x.HoldingsDigest != y.HoldingsDigest || x.PictureDigest != y.PictureDigest {
				return errors.New("the pictures differ")
			}
			return a.imported(b, time.Time{})()
		})
	})
}

func TestCarryingTheDifference(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(4)
		a.populate(300)
		b.populate(200)
		time.Sleep(65 * time.Second)
		w.cut(a, b, memnet.Reset)
		a.populate(40)
		b.populate(30)
		a.keepSecrets()
		saved := a.now()
		time.Sleep(time.Second)

		file := a.carryOut(b, false)
		_, entries := entriesOf(w, file)
		for _, e := range entries {
			if _, err := b.stores[0].Board.State().AddShared(e.Documents...); err != nil || e.Block != nil && !e.Block.Span.Log.Lane.Shared() ||
				e.Inventory != nil && slices.ContainsFunc(e.Inventory.Spans, func(s frontier.Span) bool { return !s.Log.Lane.Shared() }) {
				w.Fatalf("the archive gives away %+v: %v", e, err)
			}
		}
		loaded := b.carryIn(file)
		if loaded.Added != 40 || loaded.Held != 0 || loaded.Lacking != 0 || !strings.Contains(loaded.Order, "related to within") {
			w.Errorf("imported %+v", loaded)
		}
		w.Log(loaded.Order)
		w.await(5*time.Second, b.imported(a, saved))
		if point := b.fact("road/0").Imports[a.name]; !point.Carried || point.Link != "down" || !b.stores[2].Board.State().SourceRevoked(a.name, "crew-8") {
			w.Errorf("an answer is labelled %+v, or the revocation did not come", point)
		}

		// What each is known to hold outlives a power cut, which also parts the clocks.
		for _, n := range w.networks {
			n.halt()
			n.start()
		}
		if back := a.carryIn(b.carryOut(a, false)); back.Added != 30 || back.Held != 0 || !strings.Contains(back.Order, "No crossing") {
			w.Errorf("carried back %+v", back)
		}
		if left := blocksOf(w, a.carryOut(b, false)); len(left) > 0 {
			w.Errorf("after the partner's inventory came back, %d blocks are still exported", len(left))
		}
		all := counts{a.name: 340, b.name: 230}
		w.await(5*time.Second, func() error { return errors.Join(a.holds(all)(), b.holds(all)()) })
		if again := b.carryIn(file); again.Added != 0 || again.Held != 40 {
			w.Errorf("the same file again gave %+v", again)
		}

		w.cut(a, b, memnet.Whole)
		healed := a.now()
		for _, m := range b.stores { // each learns of the link's point in its own time
			w.await(time.Minute, func() error {
				status, err := b.at(m).Status(w.Context())
				w.must(err)
				if point := status.Imports[a.name]; point.AsOf == nil || !point.AsOf.After(healed) {
					return fmt.Errorf("%s has the point %v", m.name, point.AsOf)
				} else if point.Carried {
					w.Errorf("at %s a point from the link is labelled as carried", m.name)
				}
				return nil
			})
		}
	})
}

func TestAnArchiveThatIsNotWholeEarnsNoImportPoint(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.found("norvale", 1), w.found("tessaly", 3)
		w.boot()
		a.save(a.report("crew", 2, "road/1", "closed"), a.report("crew", 2, "road/2", "closed"), a.report("crew", 2, "road/3", "closed"))
		file := a.carryOut(b, false)
		flipped := slices.Clone(file)
		frames, err := archive.NewReader(bytes.NewReader(file))
		for f := (archive.Frame{}); !f.IsBlock(); f, err = frames.NextFrame() {
			w.must(err)
		}
		flipped[frames.Offset()-1] ^= 1

		for why, bad := range map[string][]byte{
			"is damaged": flipped,
			"signature is not that of": rewrite(a, file, func(all []archive.Entry) []archive.Entry {
				first := all[slices.IndexFunc(all, isBlock)].Block
				first.Body = bytes.Replace(first.Body, []byte("closed"), []byte("closer"), 1)
				return all
			}),
			"inventory of": rewrite(a, file, func(all []archive.Entry) []archive.Entry {
				all[len(all)-1].Inventory.Spans = nil
				return slices.Delete(all, slices.IndexFunc(all, isBlock), slices.IndexFunc(all, isBlock)+1)
			}),
			"of no log that this archive may bring": rewrite(a, file, func(all []archive.Entry) []archive.Entry {
				all[slices.IndexFunc(all, isBlock)].Block.Span.Log.Lane = frontier.Private
				return all
			}),
		} {
			if loaded := b.carryIn(bad); len(loaded.Refused) != 1 || !strings.Contains(loaded.Refused[0], why) {
				w.Errorf("want a refusal that says %q, got %+v", why, loaded)
			}
			if report, err := inspect.Archive(bytes.NewReader(bad), w.keyring()); err != nil || len(report.Problems) == 0 {
				w.Errorf("%s: offline, it is %+v, %v", why, report, err)
			}
			if w.await(5*time.Second, b.holds(counts{a.name: 2})); b.imported(a, time.Time{})() == nil {
				w.Fatalf("%s: there is an import point", why)
			}
		}
		if _, err := b.api().CarryIn(w.Context(), bytes.NewReader(file[:len(file)/2])); err == nil || !strings.Contains(err.Error(), "cut short") {
			w.Errorf("half a file gave %v", err)
		}
		if loaded := b.carryIn(file); loaded.Added != 1 || loaded.Lacking != 0 {
			w.Errorf("the whole file gave %+v", loaded)
		}
		w.await(5*time.Second, b.imported(a, time.Time{}))

		// The partner loses what it was known to hold.
		a.carryIn(b.carryOut(a, false))
		b.loseEveryDisk()
		w.must(b.api().AcceptLoss(w.Context()))
		if loaded := b.carryIn(a.carryOut(b, false)); loaded.Lacking != 3 || b.imported(a, time.Time{})() == nil {
			w.Errorf("a difference with nothing to add to gave %+v, %v", loaded, b.status().Imports)
		}
		if loaded := b.carryIn(a.carryOut(b, true)); loaded.Added != 3 || loaded.Lacking != 0 {
			w.Errorf("everything gave %+v", loaded)
		}
	})
}

func TestArchivesGoOnlyWhereTheyBelong(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.found("norvale", 1), w.found("tessaly", 1)
		w.boot()
		a.populate(5)
		ctx, backup, carried := w.Context(), a.backup(), a.carryOut(b, false)
		token, err := a.operator.Root.Token(trust.Claims{Role: trust.RoleReader, Name: "screen"})
		w.must(err)
		reader := a.client(token, a.stores...)
		failure := func(_ client.Loaded, err error) error { return err }
		for i, c := range []struct {
			err error
			why string
		}{
			{failure(b.api().Restore(ctx, bytes.NewReader(backup))), `not a backup of "tessaly"`},
			{failure(b.api().CarryIn(ctx, bytes.NewReader(backup))), `not one carried to "tessaly"`},
			{failure(a.api().CarryIn(ctx, bytes.NewReader(carried))), `not one carried to "norvale"`},
			{failure(a.api().Restore(ctx, strings.NewReader("thing,status\n"))), "not an archive"},
			{failure(a.api().Restore(ctx, strings.NewReader(archive.Mark+"3\n"))), "reads formats 1 and 2"},
			{a.api().CarryOut(ctx, io.Discard, "ostia", false), "no treaty in force"},
			{reader.Backup(ctx, io.Discard), "operator"},
			{reader.CarryOut(ctx, io.Discard, b.name, true), "operator"},
			{failure(reader.Restore(ctx, bytes.NewReader(backup))), "operator"},
		} {
			if c.err == nil || !strings.Contains(c.err.Error(), c.why) {
				w.Errorf("case %d gave %v, want %q", i, c.err, c.why)
			}
		}
		w.must(b.holds(counts{})())
	})
}

func TestInspectingAStoppedStore(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		a.populate(300)
		b.populate(50)
		a.keepSecrets()
		time.Sleep(35 * time.Second)
		a.populate(7)
		status, disk := a.status(), a.stores[0].disk
		a.halt()
		image := disk.Copy()
		report, err := inspect.Store(disk.Mount())
		if w.must(err); len(report.Problems)+len(report.Notes) > 0 || report.Network != a.name || report.Unsealed != 7 ||
			report.HoldingsDigest != status.HoldingsDigest || !maps.Equal(report.Observations, status.Observations) {
			w.Errorf("found %+v, and the status was %+v", report, status)
		}
		if !maps.EqualFunc(image, disk.Copy(), bytes.Equal) {
			w.Error("the inspection wrote to the disk")
		}

		for name, file := range image {
			if len(file) == 0 || name == "time" || name == "partners" || name == "documents" || name == logstore.ManifestFile || name == "saved" {
				continue
			} else if name == "spellings" {
				continue // without it a store only indexes the names again
			}
			flipped := slices.Clone(file)
			flipped[len(file)/2] ^= 4
			for _, harmed := range [][]byte{flipped, file[:len(file)/2], nil} {
				if harmed == nil && name == "documents.extent" {
					continue // the first release did not write one
				}
				damaged := maps.Clone(image)
				if damaged[name] = harmed; harmed == nil {
					delete(damaged, name)
				}
				disk.Restore(damaged)
				if report, err := inspect.Store(disk.Mount()); err != nil || !strings.Contains(strings.Join(report.Problems, "\n"), name) {
					w.Errorf("with %d bytes of a harmed %s: %+v, %v", len(harmed), name, report, err)
				}
			}
		}

		// Whole frames prove nothing if no document vouches for the key that sealed them.
		image["documents"] = trust.Join(slices.DeleteFunc(trust.Split(image["documents"]), func(d trust.Document) bool {
			c, _ := d.Open()
			return c.Anchor.Network == b.name && c.Kind == trust.KindCredential
		}))
		disk.Restore(image)
		if report, err := inspect.Store(disk.Mount()); err != nil || !strings.Contains(strings.Join(report.Problems, "\n"), "unknown key") {
			w.Errorf("without the partner's keys: %+v, %v", report, err)
		}
	})
}
