package homeonly

import (
	"hash/maphash"
	"regexp"
	"slices"

	"example.org/entente/internal/model/record"
)

// A Citation names home-only reports of the citing record's own network: one by its id, one by its source, boot and seq,
// all on a thing, one source's on a thing, the tellings of a bulletin on a thing, the withdrawals on a fact, or the kept try of a report.
type Citation struct {
	ID              record.ID
	KeptTry         record.ID `cbor:",omitzero"` // the id that it would have if it were shareable; no sender can cite this
	Source, Boot    string
	Seq             uint64
	Thing, Bulletin string
	Withdrawals     Withdrawals
}

// idLength is that of an id as text.
const idLength = 2 * len(record.ID{})

var hexadecimal = regexp.MustCompile(`[[:xdigit:]]{32,}`)

// IDsIn returns the ids that are written anywhere in a text.
func IDsIn(text string) (all []Citation) {
	if !mayHoldID(text) {
		return nil
	}
	for _, digits := range hexadecimal.FindAllString(text, -1) {
		// A letter that touches it may pass for a digit, as in "id0f3…".
		for _, end := range slices.Compact([]string{digits[:idLength], digits[len(digits)-idLength:]}) {
			if id := new(record.ID); id.UnmarshalText([]byte(end)) == nil {
				all = append(all, Citation{ID: *id})
			}
		}
	}
	return all
}

// mayHoldID looks at few of a text's bytes, since every note that is written comes here.
func mayHoldID(text string) bool {
	isDigit := func(c byte) bool { return '0' <= c && c <= '9' || 'a' <= c|0x20 && c|0x20 <= 'f' }
	for from, at := 0, idLength-1; at < len(text); {
		switch {
		case !isDigit(text[at]):
			from, at = at+1, at+idLength
		case at == from:
			return true
		default:
			at--
		}
	}
	return false
}

// texts returns the parts of a record in which a person could write an id.
func texts(r *record.Record) [4]string {
	if e := r.Extra; e != nil {
		return [...]string{r.Value.Text, e.Note, e.Cites, e.Bulletin}
	}
	return [4]string{r.Value.Text}
}

// Citations returns what a record repeats, cites or mentions that could be a home-only report, on any thing.
// Unless it is vouched for, that includes what it weighs.
func Citations(r *record.Record, vouched bool) (all []Citation) {
	for _, text := range texts(r) {
		all = append(all, IDsIn(text)...)
	}
	if r.Extra == nil {
		return all
	}
	for _, ref := range referencesOf(r) {
		if ref.Network == r.Teller.Network {
			all = append(all, Citation{Source: ref.Source, Boot: ref.Boot, Seq: ref.Seq})
		}
	}
	if !vouched {
		weighed, _ := record.Weighed(r.Extra.Ruling)
		for _, id := range weighed {
			all = append(all, Citation{ID: id})
		}
	}
	return all
}

// An Index has a hash of every Citation of some home-only records. The zero value is empty.
type Index struct{ hashes map[uint64]struct{} }

var seed = maphash.MakeSeed()

// Add takes in a record, if it is home-only.
func (x *Index) Add(r *record.Record) {
	if !r.HomeOnly {
		return
	}
	names := []Citation{{ID: r.ID()}, {KeptTry: r.ShareableID()}, {Source: r.Teller.Source, Boot: r.Teller.Boot, Seq: r.Seq}, {Thing: r.Thing}, {Thing: r.Thing, Source: r.Teller.Source}}
	if isTelling(r) {
		names = append(names, TellingsOf(r))
	}
	if Withdraws(r) || MayNeedNotice(r) {
		names = append(names, Citation{Withdrawals: WithdrawalsOf(r)})
	}
	x.file(names...)
}

// AddRecalled takes in the id that the sender of a twin's record was given. For any other home-only record, that would let a sender test guesses.
func (x *Index) AddRecalled(twin *record.Record) { x.file(Citation{ID: twin.ShareableID()}) }

func (x *Index) file(names ...Citation) {
	if x.Empty() {
		x.hashes = map[uint64]struct{}{}
	}
	for _, name := range names {
		x.hashes[maphash.Comparable(seed, name)] = struct{}{}
	}
}

// Empty reports whether the index has no record.
func (x *Index) Empty() bool { return x.hashes == nil }

// Has reports whether a citation names one of the records.
func (x *Index) Has(c Citation) bool {
	_, has := x.hashes[maphash.Comparable(seed, c)]
	return has
}

// TellingsOf names the tellings of a record's bulletin on its thing.
func TellingsOf(r *record.Record) Citation {
	return Citation{Thing: r.Thing, Bulletin: r.Extra.Bulletin}
}
