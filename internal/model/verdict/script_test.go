package verdict_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
)

var update = flag.Bool("update", false, "rewrite the expected output of the scripts in testdata")

// TestScripts runs the scenarios in testdata, under the example treaty.
//
//	fact THING ATTRIBUTE        start afresh; both networks are in era 1, and related
//	NAME: NETWORK/SOURCE LEVEL VALUE TIME [KEY=VALUE ...]
//	                            add a report; TIME is T (ten seconds wide), T..T or ..T
//	revoke NETWORK/SOURCE
//	overdrawn NETWORK
//	amend OLD... => NEW...      sign a treaty in which that text is replaced
//	apart                       forget the crossings
//	cap NETWORK TIME
//	decide                      print the verdict; the indented lines are the expected output
//
// The keys are seq, boot, era, reads (the device's clock), backdated, doubt, confidence, copies (from that many sources), cites, repeats, bulletin, weighed, lasts, under and unknown.
// A ruling that lasts, even 0s, is in format 2. What a repeat names is a report, or any other word.
func TestScripts(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	if len(paths) == 0 {
		t.Fatal("no scripts")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			want := string(must(os.ReadFile(path)))
			var got strings.Builder
			s := script{t: t}
			for line := range strings.Lines(want) {
				if !strings.HasPrefix(line, "    ") {
					got.WriteString(line + s.run(strings.Fields(line)))
				}
			}
			if *update {
				if err := os.WriteFile(path, []byte(got.String()), 0o644); err != nil {
					t.Fatal(err)
				}
			} else if got.String() != want {
				t.Errorf("output differs; run with -update and read the diff. Got:\n%s", &got)
			}
		})
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type script struct {
	t                *testing.T
	thing, attribute string
	names            []string
	records          []record.Record
	basis            verdict.Basis
	edits            []string
	evidence         timeline.Evidence
}

func (s *script) run(words []string) string {
	switch {
	case len(words) == 0 || words[0] == "#":
	case words[0] == "fact":
		*s = script{t: s.t, thing: words[1], attribute: words[2], basis: verdict.Basis{Treaty: exampleTreaty(s.t)}}
		s.evidence.Crossings = append(s.evidence.Crossings,
			crossing(timeline.EraKey{Network: networks[0], Era: 1}, timeline.EraKey{Network: networks[1], Era: 1}, 0),
			crossing(timeline.EraKey{Network: networks[0], Era: 1}, timeline.EraKey{Network: networks[0], Era: 2}, 0))
	case words[0] == "revoke":
		network, name, _ := strings.Cut(words[1], "/")
		s.basis.Revoked = append(s.basis.Revoked, verdict.Source{Network: network, Name: name})
	case words[0] == "overdrawn":
		s.basis.Overdrawn = words[1:]
	case words[0] == "amend":
		s.edits = append(s.edits, strings.Split(strings.Join(words[1:], " "), " => ")...)
		s.basis.Earlier, s.basis.Treaty = append(s.basis.Earlier, s.basis.Treaty), exampleTreaty(s.t, s.edits...)
		s.basis.Treaty.Version += len(s.basis.Earlier)
	case words[0] == "apart":
		s.evidence.Crossings = nil
	case words[0] == "cap":
		era := timeline.EraKey{Network: words[1], Era: 1}
		s.evidence.Caps = append(s.evidence.Caps, timeline.Cap{Era: era, At: must(time.ParseDuration(words[2])).Milliseconds()})
	case words[0] == "decide":
		return s.decide()
	default:
		s.report(strings.TrimSuffix(words[0], ":"), words[1:])
	}
	return ""
}

func (s *script) report(name string, words []string) {
	keys := map[string]string{"seq": strconv.Itoa(len(s.records) + 1), "boot": "1", "era": "1", "confidence": "0", "copies": "1"}
	for _, word := range words[4:] {
		key, value, _ := strings.Cut(word, "=")
		keys[key] = value
	}
	r := record.Record{Thing: s.thing, Attribute: s.attribute, Stamp: parseStamp(words[3]), Seq: uint64(must(strconv.Atoi(keys["seq"])))}
	r.Stamp.Era, r.Confidence = record.Era(must(strconv.Atoi(keys["era"]))), uint8(must(strconv.Atoi(keys["confidence"])))
	if _, ok := keys["backdated"]; ok {
		r.Confidence |= record.Backdated
	}
	if _, ok := keys["doubt"]; ok {
		r.Confidence = record.Doubt
	}
	r.ObservedAt = record.NoReading
	if reads, ok := keys["reads"]; ok {
		r.ObservedAt = must(time.ParseDuration(reads)).Microseconds()
	}
	if r.Value.UnmarshalJSON([]byte(words[2])) != nil {
		r.Value = record.TextValue(words[2])
	}
	extra := record.Extra{Repeats: keys["repeats"], Bulletin: keys["bulletin"], Cites: keys["cites"], Unknown: keys["unknown"]}
	if weighed, ok := keys["weighed"]; ok {
		var ids []record.ID
		for i := range s.records {
			if slices.Contains(strings.Split(weighed, ","), s.names[i]) {
				ids = append(ids, s.records[i].ID())
			}
		}
		extra.Ruling = record.NewRuling(ids)
		if lasts, ok := keys["lasts"]; ok {
			extra.Ruling = record.NewTimedRuling(ids, must(time.ParseDuration(lasts)))
		}
		if version, ok := keys["under"]; ok {
			extra.Ruling = record.NewRulingUnder(must(strconv.Atoi(version)), ids, 0)
		}
	}
	if i := slices.Index(s.names, extra.Repeats); i >= 0 {
		extra.Repeats = repeatOf(&s.records[i]).Repeats
	}
	if extra != (record.Extra{}) {
		r.Extra = &extra
	}
	network, source, _ := strings.Cut(words[0], "/")
	for n := range must(strconv.Atoi(keys["copies"])) {
		r.Teller = record.Intern(network, source+strings.Repeat("+", n), keys["boot"], "test", words[1])
		s.names, s.records = append(s.names, name), append(s.records, r)
	}
}

func parseStamp(word string) record.Stamp {
	ticks := func(s string) int32 { return int32(must(time.ParseDuration(s)) / record.Tick) }
	switch from, to, ranged := strings.Cut(word, ".."); {
	case !ranged:
		return record.Stamp{Earliest: ticks(from), Latest: ticks(from) + ticks("10s")}
	case from == "":
		return record.Stamp{Earliest: record.NoEarliest, Latest: ticks(to)}
	default:
		return record.Stamp{Earliest: ticks(from), Latest: ticks(to)}
	}
}

func (s *script) decide() string {
	s.basis.Order = timeline.NewOrder(s.evidence)
	p := verdict.NewPolicy(s.basis)
	v := decide(new(verdict.Judge), p, s.records)
	lines := []string{fmt.Sprintf("%v, %v, rank %d. %s", v.Status, v.Rule, v.Rank, v.Sentence())}
	for i, in := range v.Inputs {
		words := append([]string{" ", s.names[i], in.Role.String()}, in.Flags.Names()...)
		if in.Role.Counted() {
			words = append(words, p.ClassName(in.Class), fmt.Sprint(in.Weight))
		}
		lines = append(lines, strings.Join(words, " "))
	}
	return "    " + strings.Join(slices.Compact(lines), "\n    ") + "\n"
}
