package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/testkit/knownissue"
)

// A secrecy is a story of home-only reports, and of sources that retry them, guess them and speak of them.
type secrecy struct {
	*network
	random       *rand.Rand
	plant, other string // tokens
	seq          uint64
	secrets      []secret
	backedUp     []byte
	inBackup     int // so many of the secrets
}

type secret struct {
	sent   client.Observation
	id     client.ID
	legacy bool // an earlier release saved it
	lost   bool
}

// send reports through one store, chosen at random.
func (s *secrecy) send(token string, o client.Observation) (result client.Result) {
	s.Helper()
	at := s.client(token, s.stores[s.random.IntN(len(s.stores))])
	s.await(time.Minute, func() error {
		receipt, err := at.Report(s.Context(), &client.Batch{Header: client.Header{Boot: "b1"}, Observations: []client.Observation{o}})
		if err != nil {
			return err
		} else if result = receipt.Results[0]; !result.Saved() {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	return result
}

func (s *secrecy) next(value string) client.Observation {
	s.seq++
	return client.Observation{Seq: s.seq, Thing: fmt.Sprint("road/", s.seq), Attribute: "status", Value: client.Text(value)}
}

// guess returns a report as anyone can spell it who knows all that it says.
func (s *secrecy) guess(o client.Observation) record.Record {
	r := s.report("plant", 0, "", "")
	stamp := r.Stamp
	s.must(o.Record(&r))
	r.Teller, r.Stamp, r.HomeOnly = record.Intern(s.name, "plant", "b1", "public", treaty.ExampleLevel(s.name, 0)), stamp, true
	return r
}

// confide saves a report that its sender marks, or that a store keeps for what it cites.
func (s *secrecy) confide() {
	o := s.next("closed")
	held := slices.DeleteFunc(slices.Clone(s.secrets), func(old secret) bool { return old.lost })
	if o.HomeOnly = len(held) == 0 || s.random.IntN(2) == 0; !o.HomeOnly {
		original := held[s.random.IntN(len(held))].sent
		if o.Cites = fmt.Appendf(nil, `{"boot":"b1","network":%q,"seq":%d,"source":"plant"}`, s.name, original.Seq); s.random.IntN(2) == 0 {
			o.Thing = original.Thing
		}
	}
	if s.random.IntN(2) == 0 {
		o.Note = "by the gate"
	}
	if r := s.guess(o); s.random.IntN(3) == 0 {
		s.save(r)
		s.secrets = append(s.secrets, secret{sent: o, id: r.ID(), legacy: true})
	} else if id := s.send(s.plant, o).ID; id == r.ID() {
		s.Errorf("the id of %+v can be guessed", o)
	} else {
		s.secrets = append(s.secrets, secret{sent: o, id: id})
	}
}

func (s *secrecy) retry(of *secret) {
	if of.lost && (of.legacy || !of.sent.HomeOnly) {
		return // nothing is left to say what it was
	}
	if again := s.send(s.plant, of.sent); again.ID != of.id {
		s.Errorf("%+v is saved again as %s", *of, again.ID)
	}
	of.lost = false
}

// mention has another source speak of an id, and reports whether that stays at home.
func (s *secrecy) mention(id client.ID) bool {
	o := s.next("open")
	switch s.random.IntN(3) {
	case 0:
		o.Cites = fmt.Appendf(nil, "%q", id)
	case 1:
		o.Note = fmt.Sprintf("as in %s.", id)
	default:
		o.Bulletin = fmt.Sprint("desk:", id)
	}
	return slices.Contains(s.send(s.other, o).Warnings, intake.KeptHome)
}

func (s *secrecy) harm() {
	switch m := s.stores[s.random.IntN(len(s.stores))]; s.random.IntN(5) {
	case 0:
		s.restart(m, asItIs)
	case 1:
		s.restart(m, emptied)
	case 2:
		s.rotate()
	default:
		s.loseEveryDisk()
		s.refusesAsLost("may have lost")
		s.restore(s.backedUp)
		for i := s.inBackup; i < len(s.secrets); i++ {
			s.secrets[i].lost = true
		}
	}
	s.await(time.Minute, s.allReady)
}

func TestTheIDOfAHomeOnlyReportLastsAndGivesNothingAway(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				source := func(name string) string {
					return n.enrol(client.Enrolment{Name: name, Authority: "public", Level: treaty.ExampleLevel(n.name, 0)})
				}
				s := secrecy{network: n, random: rand.New(rand.NewPCG(seed, 1)), plant: source("plant"), other: source("other")}
				s.backedUp = n.backup()
				for range 4 {
					for range 6 {
						s.confide()
					}
					s.harm()
					for i := range s.secrets {
						of := &s.secrets[i]
						if (!of.legacy || !of.lost) && !s.mention(of.id) {
							w.Errorf("a mention of %+v crosses", *of)
						}
						if !of.legacy && s.mention(new(s.guess(of.sent)).ID()) {
							w.Errorf("a receipt confirms a guess at %+v", *of)
						}
						if !of.lost || s.random.IntN(2) == 0 {
							s.retry(of)
						}
					}
					s.backedUp, s.inBackup = s.backup(), len(s.secrets)
				}
			})
		})
	}
}

func TestAReceiptTellsASourceNothingOfAHomeOnlyValue(t *testing.T) {
	for way, probe := range map[string]func(*client.Observation){
		"a ruling with no mandate": func(o *client.Observation) { o.Ruling = &intake.Ruling{Weighed: []record.ID{{1}}} },
		"an echo": func(o *client.Observation) {
			o.Repeats = &client.Reference{Network: record.Unnamed, Source: record.Unnamed, Boot: record.Unnamed}
		},
	} {
		t.Run(way, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 1)
				w.boot()
				guesser := n.sender(w, "guesser")
				var warnings [][]string
				for i, value := range []string{"closed", "flooded"} {
					o := closureOf(uint64(i+1), fmt.Sprint("road/", i), nil)
					hidden := n.report("plant", 2, o.Thing, value)
					hidden.HomeOnly = true
					n.save(n.report("crew", 2, o.Thing, "open"), hidden)
					probe(&o)
					results, err := guesser("b", o)
					w.must(err)
					warnings = append(warnings, results[0].Warnings)
				}
				if !slices.Equal(warnings[0], warnings[1]) {
					w.Errorf("a right guess gets %q, and a wrong one %q", warnings[0], warnings[1])
				}
			})
		})
	}
}

func TestWhatSpeaksOfALostHomeOnlyReportStaysAtHome(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		desk := a.sender(w, "desk")
		a.save(a.report("crew", 2, "refuge/1", "open"))
		file := a.backup()
		secret := closureOf(1, "refuge/1", nil)
		secret.HomeOnly, secret.Bulletin = true, "police:17"
		saved, err := desk("b", secret)
		w.must(err)
		a.loseEveryDisk()
		a.refusesAsLost("may have lost")
		a.restore(file)

		byID, byNumber, retelling := closureOf(2, "road/1", nil), closureOf(3, "road/2", nil), closureOf(4, "refuge/1", nil)
		byID.Cites = fmt.Appendf(nil, "%q", saved[0].ID)
		byNumber.Cites = fmt.Appendf(nil, `{"network":%q,"source":"desk","boot":"b","seq":1}`, a.name)
		retelling.Bulletin = secret.Bulletin
		for _, o := range []client.Observation{{Seq: 5, Thing: "refuge/1", Attribute: "status", Withdrawn: true}, byID, byNumber, retelling} {
			before := b.status().Observations[a.name]
			_, err = desk("b", o)
			w.must(err)
			w.await(time.Minute, b.imported(a, a.now()))
			crossed := b.status().Observations[a.name] - max(before, 1)
			if !o.Withdrawn && o.Seq != byID.Seq {
				knownissue.Limit(w.T, "retelling-of-a-lost-secret-crosses", crossed > 0, "report %d has crossed %d times", o.Seq, crossed)
			} else if crossed > 0 {
				w.Errorf("report %d has crossed", o.Seq)
			}
		}
	})
}

func TestAReceiptDoesNotConfirmAGuessAtAReportOfAnEarlierRelease(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		unsalted := n.report("plant", 2, "substation/4", "unsafe")
		unsalted.HomeOnly = true
		n.save(unsalted)
		guess := closureOf(1, "road/1", nil)
		guess.Cites = fmt.Appendf(nil, "%q", unsalted.ID())
		results, err := n.sender(w, "guesser")("b", guess)
		w.must(err)
		knownissue.Shows(w.T, "unsalted-id-can-be-guessed", slices.Contains(results[0].Warnings, intake.KeptHome), "the receipt is %+v", results[0])
	})
}
