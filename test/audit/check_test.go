package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// A story is a small record that keeps every promise, with names for its parts.
// In its first seconds the highest sources of networks a and b contradict each
// other, b repeats a's report, and a makes a home-only one. Then a uploads in
// bulk, and b revokes its desk. The clocks of b are 40 minutes ahead.
type story struct {
	Record
	closed, open, repeat, secret                     *Report
	early, earlyStatus, pictured, verdictA, verdictB *Read
	exportA, exportB, statusA, statusB, queue        *Read
}

func at(seconds float64) Moment {
	d := time.Duration(seconds * float64(time.Second))
	return Moment{d, d}
}

func during(from, to float64) Span { return Span{at(from), at(to)} }

func label(network string, seconds float64) *time.Time {
	t := time.Date(2027, 1, 2, 3, 0, 0, 0, time.UTC).Add(at(seconds).True)
	if network == "b" {
		t = t.Add(40 * time.Minute)
	}
	return &t
}

func (s *story) report(network, source string, made float64, c Content) *Report {
	c.Seq, c.Attribute = len(s.Reports)+1, "status"
	r := &Report{Teller: Teller{network, source, "boot", "roads", "top"}, Content: c, Top: true, Made: at(made)}
	r.Tries = []Try{{Span: during(made+0.1, made+0.2), ID: network + source}}
	s.Reports = append(s.Reports, r)
	return r
}

func row(r *Report) Row {
	made := r.Made.True.Seconds()
	return Row{Teller: r.Teller, Content: r.Content, ID: r.Tries[0].ID, Era: "era", Earliest: label(r.Network, made-1), Latest: label(r.Network, made+0.25)}
}

func input(r *Report, role string, weight int64) Row {
	in := row(r)
	in.Class, in.Role, in.Weight = "authoritative", role, weight
	return in
}

// read adds a read. One at 20 s is at rest, and an earlier one has imported nothing yet.
func (s *story) read(kind, network, thing string, when float64, a Answer) *Read {
	other, asOf := map[string]string{"a": "b", "b": "a"}[network], 0.5
	if when == 20 {
		asOf = 19
	}
	point := label(other, asOf)
	a.Policy, a.Imports = "policy", map[string]Import{other: {AsOf: point, Era: "era", PictureAsOf: point, UrgentAsOf: point, PictureEra: "era"}}
	r := &Read{Span: during(when, when+0.1), Kind: kind, Network: network, Thing: thing, Attribute: "status", Final: when == 20, Answer: a}
	s.Reads = append(s.Reads, r)
	return r
}

func newStory() *story {
	s := &story{Record: Record{Networks: []string{"a", "b"}, Alone: true, Patience: time.Minute, Load: during(0, 19)}}
	for second := 0.0; second < 25; second += 0.5 {
		for _, n := range s.Networks {
			s.Readings = append(s.Readings, Reading{during(second, second+0.01), n, "", "era", *label(n, second-0.01), *label(n, second+0.02)})
		}
	}
	s.closed = s.report("a", "crew", 2, Content{Thing: "bridge/1", Value: "closed"})
	s.open = s.report("b", "crew", 3, Content{Thing: "bridge/1", Value: "open"})
	retold := s.closed.name(s.closed.Seq)
	s.repeat = s.report("b", "desk", 4, Content{Thing: "bridge/1", Value: "closed", Repeats: &retold})
	s.secret = s.report("a", "desk", 5, Content{Thing: "depot", Value: "full", HomeOnly: true})
	depot := Teller{"a", bulkPrefix + "depot", "boot", "roads", "low"}
	s.Uploads = []*Upload{{Teller: depot, First: 1, Count: 3, Made: at(11), Tries: []Try{{Span: during(11.1, 11.2), ID: "ids"}}}}
	s.Revoked = Revocation{s.repeat.Teller, map[string]bool{"store": true}}
	s.Copies = []Copy{{"a", map[string]string{"bridge/1": "closed"}, map[string]string{"bridge/1": "closed"}}}
	s.Codes = []Code{{Path: "/v1/fact", Status: 404}, {Path: "/v1/observations", Status: 503}}
	s.Faults = []Fault{{Span: during(1, 10), Kind: "cut", Held: true}}

	s.early = s.read(history, "a", "bridge/1", 7, Answer{Rows: []Row{row(s.closed)}})
	s.earlyStatus = s.read(status, "a", "", 7, Answer{Counts: map[string]int{"a": 1}, Holdings: "of a", Picture: "of a"})
	s.read(status, "b", "", 7, Answer{Counts: map[string]int{"b": 2}, Holdings: "of b", Picture: "of b"})
	verdict := func() Answer {
		return Answer{Status: "contested", Value: "closed", Rows: []Row{input(s.closed, "supports", 8000), input(s.open, "opposes", 8000), input(s.repeat, "revoked", 0)}}
	}
	s.pictured = s.read(fact, "a", "bridge/1", 9, Answer{Status: "contested", Value: "closed", FromSummary: true, Rows: []Row{
		input(s.closed, "supports", 8000),
		{Teller: Teller{"b", "crew", "", "roads", "top"}, Content: Content{Value: "open"}, Class: "authoritative", Role: "opposes", Weight: 8000, FromSummary: true},
	}})
	s.pictured.Answer.Imports["b"] = Import{AsOf: label("b", 0.5), Era: "era", UrgentAsOf: label("b", 8), PictureEra: "era", Summary: true}
	merged := func() Answer {
		return Answer{Counts: map[string]int{"a": 4, "b": 2}, Holdings: "all", Picture: "all"}
	}
	s.verdictA, s.verdictB = s.read(fact, "a", "bridge/1", 20, verdict()), s.read(fact, "b", "bridge/1", 20, verdict())
	s.statusA, s.statusB = s.read(status, "a", "", 20, merged()), s.read(status, "b", "", 20, merged())
	s.exportA = s.read(history, "a", "", 20, Answer{Rows: []Row{row(s.closed), row(s.open), row(s.repeat), row(s.secret)}})
	s.exportB = s.read(history, "b", "", 20, Answer{Rows: []Row{row(s.closed), row(s.open), row(s.repeat)}})
	for seq := 1; seq <= 3; seq++ {
		s.exportA.Answer.tally("", s.bulkRow(seq))
		s.exportB.Answer.tally("", s.bulkRow(seq))
	}
	s.queue = s.read(queue, "a", "", 20, Answer{Facts: []Fact{{"bridge/1", "status"}}})
	return s
}

func (s *story) bulkRow(seq int) Row {
	return Row{Teller: s.Uploads[0].Teller, Content: bulkContent("", s.Uploads[0].Teller, seq)}
}

// eraBehind gives a network another era, whose labels are 40 minutes behind.
func (s *story) eraBehind(network string) string {
	s.Readings = append(s.Readings, Reading{during(1, 1.01), network, "", "behind", *label(network, -2400), *label(network, -2399)})
	return "behind"
}

// rivalEra has b change era at 6 s, and the early reads show a point in a rival of the new one.
func (s *story) rivalEra() {
	for i, r := range s.Readings {
		if r.Network == "b" && r.Start.Real >= at(6).Real {
			s.Readings[i].Era = "next"
		}
	}
	s.early.Answer.Imports["b"] = Import{AsOf: label("b", 2400), Era: "rival"}
	s.earlyStatus.Answer.Imports["b"] = Import{AsOf: label("b", 2403), Era: "rival"}
}

func (r *Read) add(row Row) { r.Answer.Rows = append(r.Answer.Rows, row) }
func (r *Read) drop(i int)  { r.Answer.Rows = slices.Delete(r.Answer.Rows, i, i+1) }

func TestSoundRecordPasses(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record.json")
	must(t, writeJSON(path, newStory().Record))
	must(t, judgeFile(path, "", t.Output()))
}

func TestOthersFaultsAreJudgedToo(t *testing.T) {
	for diary, want := range map[string]string{
		"1001 1010 cut link\n1012 1015 power a\n": "",
		"1012 1015 pause store-1\n":               errBroken.Error(),
		"1012 1030 power a\n":                     "not within the load",
		"1012 power a\n":                          "not FROM UNTIL",
	} {
		s, dir := newStory(), t.TempDir()
		s.Began = time.Unix(1000, 0)
		record, faults := filepath.Join(dir, "record.json"), filepath.Join(dir, "faults")
		must(t, errors.Join(writeJSON(record, s.Record), os.WriteFile(faults, []byte(diary), 0o600)))
		if err := judgeFile(record, faults, io.Discard); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q: want %q, got %v", diary, want, err)
		}
	}
}

func TestOverlappingFaultsExcuseTheirTimeOnce(t *testing.T) {
	c := checker{Record: &Record{Faults: []Fault{{Span: during(4, 7)}, {Span: during(0, 2)}, {Span: during(5, 6)}, {Span: during(9, 12)}}}}
	if got := c.unexcused(time.Second, 10*time.Second, func(Fault) bool { return true }); got != 4*time.Second {
		t.Errorf("%v is unexcused, not 4s", got)
	}
}

func TestEmptyRecordFails(t *testing.T) {
	if judge(&Record{}).print(io.Discard) == nil {
		t.Error("a record that tests nothing passed")
	}
}

func TestDoctoredRecordsFail(t *testing.T) {
	caught := map[promise]bool{}
	for _, test := range []struct {
		promise promise
		says    string
		doctor  func(*story)
	}{
		{neverLost, "lacks {a crew", func(s *story) { s.exportA.drop(0) }},
		{neverLost, "lacks {a desk", func(s *story) { s.exportA.drop(3) }},
		{freshReads, "lacks", func(s *story) { s.early.drop(0) }},
		{freshReads, "counts 0 of a", func(s *story) { s.earlyStatus.Answer.Counts["a"] = 0 }},
		{freshReads, "fact", func(s *story) { s.read(fact, "a", "bridge/1", 8, Answer{}) }},
		{arrives, "lacks", func(s *story) { s.exportB.drop(0) }},
		{arrives, "has stood at", func(s *story) { s.Patience, s.Faults[0].Kind = 5*time.Second, "pause" }},
		{unchanged, "which was sent as", func(s *story) { s.exportB.Answer.Rows[0].Authority = "grid" }},
		{unchanged, "which was sent as", func(s *story) { s.exportB.Answer.Rows[0].Level = "low" }},
		{unchanged, "which was sent as", func(s *story) { s.exportB.Answer.Rows[0].Thing += " " }},
		{unchanged, "which was sent as", func(s *story) { s.verdictB.Answer.Rows[0].Value = "open" }},
		{unchanged, "which was sent as", func(s *story) { s.exportA.Answer.Rows[2].Repeats = nil }},
		{unchanged, "nobody had sent", func(s *story) { s.exportB.Answer.Rows[0].Network = "b" }},
		{unchanged, "the id", func(s *story) { s.exportB.Answer.Rows[0].ID = "new" }},
		{staysHome, "has {a desk", func(s *story) { s.exportB.add(row(s.secret)) }},
		{once, "twice", func(s *story) { s.exportB.add(row(s.closed)) }},
		{once, "only 1 shareable", func(s *story) { s.earlyStatus.Answer.Counts["a"] = 2 }},
		{once, "and as", func(s *story) { s.open.Tries = append(s.open.Tries, Try{Span: during(6, 7), ID: "other"}) }},
		{once, "shares the id", func(s *story) { s.open.Tries[0].ID = s.closed.Tries[0].ID }},
		{noEchoes, "the repeat", func(s *story) { s.verdictB.Answer.Rows[2].Weight = 1 }},
		{noEchoes, "weight 16000", func(s *story) { s.verdictB.Answer.Rows[0].Weight *= 2 }},
		{noEchoes, "twice", func(s *story) { s.verdictB.add(s.verdictB.Answer.Rows[0]) }},
		{noEchoes, "but weight", func(s *story) { s.verdictB.Answer.Rows[0].Role = "retelling" }},
		{noEchoes, "only repeats", func(s *story) { s.verdictB.Answer.Rows = s.verdictB.Answer.Rows[2:] }},
		{sameAnswer, "differ", func(s *story) { s.statusB.Answer.Picture = "another" }},
		{sameAnswer, "differ", func(s *story) { s.statusB.Answer.Policy = "another" }},
		{sameAnswer, "differ", func(s *story) { s.earlyStatus.Answer.Holdings = "all" }},
		{sameAnswer, "differ", func(s *story) { slices.Reverse(s.verdictB.Answer.Rows) }},
		{sameAnswer, "differ", func(s *story) { s.exportB.Answer.Rows[0].Earliest = nil }},
		{goesOn, "late or never", func(s *story) { s.open.Tries[0].ID = "" }},
		{goesOn, "late or never", func(s *story) { s.open.Tries[0].End = at(70) }},
		{goesOn, "refused", func(s *story) { s.open.Tries = append(s.open.Tries, Try{Refused: true}) }},
		{goesOn, "saved nothing during cut", func(s *story) { s.Faults[0].Start = at(6) }},
		{goesOn, "no status during cut", func(s *story) { s.Faults[0].End = at(6) }},
		{goesOn, "no status from", func(s *story) { s.Patience = 10 * time.Second }},
		{honestAsOf, "lacks {b crew", func(s *story) { s.early.Answer.Imports["b"] = Import{AsOf: label("b", 3.6)} }},
		{honestAsOf, "counts 0 of b", func(s *story) { s.earlyStatus.Answer.Imports["b"] = Import{AsOf: label("b", 3.6)} }},
		{honestAsOf, "had not read", func(s *story) { s.early.Answer.Imports["b"] = Import{AsOf: label("b", 9)} }},
		{honestAsOf, "no import point", func(s *story) { s.early.Answer.Imports = nil }},
		{honestPicture, "lacks {b crew", func(s *story) { s.pictured.drop(1) }},
		{honestPicture, "lacks {b crew", func(s *story) { s.pictured.Answer.Rows[1].Value = "closed" }},
		{honestPicture, "had not read", func(s *story) { *s.pictured.Answer.Imports["b"].UrgentAsOf = *label("b", 12) }},
		{honestPicture, "before its import point", func(s *story) { *s.pictured.Answer.Imports["b"].UrgentAsOf = *label("b", 0.2) }},
		{unchanged, "by a summary", func(s *story) { s.pictured.Answer.Rows[1].Source = "nobody" }},
		{converges, "rests on a summary", func(s *story) { s.verdictA.Answer.FromSummary = true }},
		{converges, "never read at rest", func(s *story) { s.statusB.Final = false }},
		{converges, "crashed", func(s *story) { s.Troubles = []string{"a store crashed"} }},
		{escalated, "two of the highest", func(s *story) { s.verdictB.Answer.Status = "settled" }},
		{escalated, "over the hazard", func(s *story) { s.verdictB.Answer.Value = "open" }},
		{escalated, "1 times", func(s *story) { s.verdictA.Answer.Status = "settled" }},
		{escalated, "0 times", func(s *story) { s.queue.Answer.Facts = nil }},
		{trueStamps, "is stamped", func(s *story) { s.early.Answer.Rows[0].Earliest = label("a", 2.1) }},
		{trueStamps, "is stamped", func(s *story) { s.early.Answer.Rows[0].Latest = label("a", 1.4) }},
		{trueStamps, "told the time", func(s *story) { s.Readings[20].Earliest, s.Readings[20].Latest = *label("a", 1), *label("a", 2) }},
		{neverLost, "lacks some", func(s *story) { s.exportA.Answer.Tallies[s.Uploads[0].key()].Times[2] = 0 }},
		{neverLost, "counts 3 of a", func(s *story) { s.statusA.Answer.Counts["a"] = 3 }},
		{arrives, "lacks some", func(s *story) { s.exportB.Answer.Tallies = nil }},
		{once, "twice some", func(s *story) { s.exportB.Answer.tally("", s.bulkRow(2)) }},
		{once, "and as", func(s *story) { s.Uploads[0].Tries = append(s.Uploads[0].Tries, Try{ID: "others"}) }},
		{unchanged, "never sent", func(s *story) { s.exportB.Answer.tally("", s.bulkRow(4)) }},
		{unchanged, "never sent", func(s *story) { s.exportB.Answer.tally("", Row{Teller: s.Uploads[0].Teller, Content: Content{Seq: 2}}) }},
		{freshReads, "lacks {a bulk", func(s *story) { s.read(fact, "a", bulkThing("", 2), 12, Answer{}) }},
		{freshReads, "lacks", func(s *story) { s.early.MayBeStale = true; s.early.drop(0) }},
		{goesOn, "late or never", func(s *story) { s.Uploads[0].Tries[0].ID = "" }},
		{followed, "a fresh list has", func(s *story) { s.Copies[0].Kept["bridge/1"] = "open" }},
		{followed, "2 facts of 1", func(s *story) { s.Copies[0].Kept["bridge/2"] = "open" }},
		{revoked, "still takes", func(s *story) { s.Revoked.Refuses["store"] = false }},
		{revoked, "the role repeat", func(s *story) { s.verdictA.Answer.Rows[2].Role = "repeat" }},
		{revoked, "the role revoked", func(s *story) { s.Revoked.Network = "a" }},
		{failsOpenly, "gave 500", func(s *story) { s.Codes[1].Status = 500 }},
		{failsOpenly, "stale unasked", func(s *story) { s.early.Answer.Stale = true }},
		{trueStamps, "its own era", func(s *story) { s.early.Answer.Rows[0].Era = s.eraBehind("a") }},
		{trueStamps, "in no era", func(s *story) { s.early.Answer.Rows[0].Era = "" }},
		{honestAsOf, "had not read", func(s *story) { s.early.Answer.Imports["b"] = Import{AsOf: label("b", 0.5), Era: s.eraBehind("b")} }},
		{honestAsOf, "names no era", func(s *story) { s.early.Answer.Imports["b"] = Import{AsOf: label("b", 0.5)} }},
		{staysHome, "is marked", func(s *story) { s.verdictA.Answer.HomeOnly = true }},
		{staysHome, "is marked", func(s *story) { // a twin that shares nothing has no doubt to lift
			s.report("a", "desk", 6, Content{Thing: "bridge/1 ", Value: "open", HomeOnly: true})
			s.verdictA.Answer.HomeOnly = true
		}},
		{staysHome, "is marked", func(s *story) { // and no twin casts one on a hazard
			s.report("a", "desk", 6, Content{Thing: "bridge/1 ", Value: "open"})
			s.report("a", "desk", 7, Content{Thing: "bridge/1 ", Value: "closed", HomeOnly: true})
			s.verdictA.Answer.HomeOnly, s.verdictA.Answer.Hazard = true, true
		}},
		{staysHome, "is marked", func(s *story) { // a withdrawal that takes back no place excuses nothing
			s.report("a", "desk", 6, Content{Thing: "bridge/1", Withdrawn: true, HomeOnly: true})
			s.verdictA.Answer.HomeOnly, s.verdictA.Answer.Position = true, "somewhere"
		}},
		{escalated, "a twin that it lacks", func(s *story) { s.verdictA.Answer.Reasons = []string{"twin"} }},
		{honestAsOf, "had not read", func(s *story) { s.early.Answer.Imports["b"] = Import{AsOf: label("b", 2400), Era: "rival"} }},
		{honestAsOf, "lacks {b crew", (*story).rivalEra},
		{honestAsOf, "had not read", (*story).rivalEra},
		{trueOrder, "aside", func(s *story) { s.verdictB.Answer.Rows[0].Role = "set-aside" }},
		{trueOrder, "at 4000", func(s *story) { s.verdictB.Answer.Rows[0].Weight /= 2 }},
	} {
		s := newStory()
		test.doctor(s)
		f := judge(&s.Record)
		if got := strings.Join(f.broken[test.promise], "\n"); !strings.Contains(got, test.says) || !errors.Is(f.print(io.Discard), errBroken) {
			t.Errorf("%s: want a finding with %q, got %q", test.promise, test.says, got)
		}
		caught[test.promise] = true
	}
	if len(caught) != len(promises) {
		t.Errorf("only these were shown able to fail: %v", caught)
	}
}
