package picture

import (
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// verdictRunFormat is the version of a verdict run's rows, and of cold maps. It rises with any change to them, or
// to what a finding makes of a verdict. Runs of another are judged again.
const verdictRunFormat = 10

// A verdictRun is a run of verdicts and places. A row's label is that of the claims that it was judged on.
type verdictRun struct {
	*run.Run
	queue *run.Run // its index, or nil if that is empty; see queue.go
	extent
}

type extent struct {
	Serial  uint64 // no row rests on a later claim
	Changes uint64 // nor changed later
	Amended uint64 // nor was amended later
}

// A verdictSet is a partition's verdicts. It never changes.
type verdictSet struct {
	verdictRuns []*verdictRun // the oldest first
	edition     uint64        // its number, or 0 for one of an earlier life
	rollup
}

// A rollup is what a verdict set's rows add up to, and what they rest on.
type rollup struct {
	Fingerprint *fingerprint `cbor:"Stance"`
	Serial      uint64       // every claim up to this has been judged
	Changes     uint64       // told to the change feed
	Totals      Totals
	News        uint64 // like Totals.Digest, but of all that this network's change feed tells
	Spanning    int64  // the facts that lie in several eras
	Overlaid    bool   // some may rest on a summary, which no checkpoint holds
	Census      census
	Groups      groupRollup `cbor:",omitzero"`
}

func (r *rollup) extent() extent { return extent{r.Serial, r.Changes, r.Groups.Amended} }

func cursorsOf(verdictRuns []*verdictRun) (cursors run.Cursors) {
	for _, s := range verdictRuns {
		cursors = append(cursors, s.Scan())
	}
	return cursors
}

// rowAt returns the cursor at a key's newest row, or nil. An empty row says that the key has none.
func rowAt(cursors run.Cursors, key run.Key) *run.Cursor { return unlessEmpty(cursors.Last(key)) }

func unlessEmpty(c *run.Cursor) *run.Cursor {
	if c != nil && c.Size() > 0 {
		return c
	}
	return nil
}

// A row is the last verdict on a fact.
type row struct {
	outcome
	authorities []string // of its inputs
	changed     uint64   // the verdict set's count of changes when this last changed
	transition  transition
	trail       trail
	changesNext bool // the next rule may give another verdict; see foresee
}

type outcome struct {
	value      record.Value
	aliases    string         // see workspace.aliases
	lead       *record.Teller // of the leading input, or nil
	leadSeq    uint64
	leadEra    record.Era
	due        timeline.Instant
	hash       uint64 // of the verdict without home-only claims; zero if that leaves none
	news       uint64 // see finding
	reportedBy uint32 // the leading input's Latest in Unix seconds, or zero
	inputs     uint32
	rank       uint16
	reasons    verdict.Reasons
	rule       verdict.Rule
	concern    verdict.Concern
	marks      uint8
}

// The marks of a row.
const (
	isEscalated    = 1 << iota
	spansEras      // its verdict depends on crossings
	countsAsQueued // it is among Totals.Contested
	showsHazard    // its value is one
	showsClear     // it is a settled all-clear, in no queue
	revealsHome    // one of its inputs is home-only
	hasOwnNews     // its news is not its hash
	restsOnSummary // some of its inputs are a summary's
)

func mark(set bool, mark uint8) uint8 {
	if set {
		return mark
	}
	return 0
}

func (r *row) write(w *run.Writer) {
	w.Byte(r.marks)
	w.Number(r.changed)
	if w.Bits(r.hash); r.marks&hasOwnNews != 0 {
		w.Bits(r.news)
	}
	writeDue(w, r.due)
	r.transition.write(w)
	r.trail.write(w)
	w.Byte(mark(r.changesNext, 1<<7) | uint8(r.rule)<<3 | uint8(r.concern))
	if w.Value(r.value); r.marks&isEscalated != 0 {
		w.Number(uint64(r.rank))
		w.Number(uint64(r.reasons))
	}
	if w.Number(uint64(r.inputs)<<1 | uint64(mark(r.aliases != "", 1))); r.aliases != "" {
		w.Word(r.aliases)
	}
	w.Teller(r.lead)
	w.Number(r.leadSeq)
	w.Era(r.leadEra)
	w.Number(uint64(r.reportedBy))
	for _, name := range r.authorities {
		w.Name(name)
	}
}

// glance reads only what a row adds to its verdict set's rollup, which needs no table of tellers.
func (r *row) glance(c *run.Cursor) (rest run.Reader) { return r.glanceFrom(c.Body()) }

func (r *row) glanceFrom(in run.Reader) (rest run.Reader) {
	r.marks, r.changed, r.hash = in.Byte(), in.Number(), in.Bits()
	if r.news = r.hash; r.marks&hasOwnNews != 0 {
		r.news = in.Bits()
	}
	r.due = readDue(&in)
	r.transition.read(&in)
	r.trail.read(&in)
	return in
}

// read reuses the row's list of authorities.
func (r *row) read(c *run.Cursor) { r.readInputs(r.readVerdict(c)) }

// readVerdict reads what a list needs of every row.
func (r *row) readVerdict(c *run.Cursor) (rest run.Reader) { return r.readOutcome(r.glance(c)) }

func (r *row) readFrom(in run.Reader) { r.readInputs(r.readOutcome(r.glanceFrom(in))) }

func (r *row) readOutcome(in run.Reader) (rest run.Reader) {
	both := in.Byte()
	r.changesNext = both>>7 != 0
	r.rule, r.concern, r.value, r.rank, r.reasons = verdict.Rule(both>>3&15), verdict.Concern(both&7), in.Value(), 0, 0
	if r.marks&isEscalated != 0 {
		r.rank, r.reasons = uint16(in.Number()), verdict.Reasons(in.Number())
	}
	counted := in.Number()
	if r.inputs, r.aliases = uint32(counted>>1), ""; counted&1 != 0 {
		r.aliases = in.Word()
	}
	return in
}

func (r *row) readInputs(in run.Reader) {
	r.lead, r.leadSeq, r.leadEra, r.reportedBy = in.Teller(), in.Number(), in.Era(), uint32(in.Number())
	for r.authorities = r.authorities[:0]; in.More(); {
		r.authorities = append(r.authorities, in.Word())
	}
}

// agrees reports whether two rows give the same verdict. It sorts their authorities.
func (r *row) agrees(other *row) bool {
	if r.outcome != other.outcome {
		return false
	}
	slices.Sort(r.authorities)
	slices.Sort(other.authorities)
	return slices.Equal(r.authorities, other.authorities)
}

func (o *outcome) totals() Totals {
	if o.hash == 0 {
		return Totals{}
	}
	// The second half makes a chance cancellation among millions of facts no likelier than a collision.
	return Totals{record.Sum{Hi: o.hash, Lo: o.hash * (o.hash>>32 | 1)}, 1, int64(mark(o.marks&countsAsQueued != 0, 1))}
}

func (c *choice) write(w *run.Writer) {
	if w.Place(c.shown); c.shown != c.shared {
		w.Place(c.shared)
	}
}

// choiceAt returns the choice that a cursor is at, or none for nil.
func choiceAt(cursor *run.Cursor) (c choice) {
	if cursor != nil {
		c.read(cursor)
	}
	return c
}

func (c *choice) read(cursor *run.Cursor) { c.readFrom(cursor.Body()) }

func (c *choice) readFrom(in run.Reader) {
	again := in
	if in.Place(&c.shown); in.More() {
		in.Place(&c.shared)
	} else if c.shown.Shape == "" {
		again.Place(&c.shared) // which is quicker than copying what was only just written
	} else {
		c.shared = c.shown
	}
}

// joinVerdictRuns makes one verdict run of some that follow each other, and some older ones.
func (p *partition) joinVerdictRuns(older, verdictRuns []*verdictRun) (*verdictRun, error) {
	w := writers.Take()
	defer writers.GiveBack(w)
	cursors := cursorsOf(verdictRuns)
	cursors.Seek(run.Key{})
	var r row
	for c := range cursors.Each {
		copyEntry(w, c, &r)
	}
	if err := cursors.Err(); err != nil {
		w.Close()
		return nil, err
	}
	return p.finishVerdictRun(w, older, verdictRuns[len(verdictRuns)-1].extent)
}

// copyEntry writes that of a verdict run, by way of a row.
func copyEntry(w *run.Writer, c *run.Cursor, r *row) {
	key := c.Key
	switch {
	case c.Size() == 0:
	case key.Attribute == record.LinkPrefix:
		copyMemo(w, c)
	case key.Fact:
		r.read(c)
		r.write(w)
	default:
		new(choiceAt(c)).write(w)
	}
	w.End(key, c.Label)
}

// extended returns the verdict set with one more run, of all that a writer has, if that is anything. It takes over the hold on the verdict runs, even if it fails.
func (p *partition) extended(d *verdictSet, w *run.Writer) (*verdictSet, error) {
	if w.Empty() {
		return d, nil
	}
	r, err := p.finishVerdictRun(w, d.verdictRuns, d.extent())
	if err != nil {
		release(d.verdictRuns)
		return nil, err
	}
	return &verdictSet{append(slices.Clip(d.verdictRuns), r), d.edition, d.rollup}, nil
}

// joinFrom returns from where on the newest of some runs are of about one size, and together under some bytes.
func joinFrom[R interface{ Size() int }](runs []R, most int) int {
	const ratio = 4
	from, size := len(runs), 0
	for from > 0 {
		next := runs[from-1].Size()
		if size > 0 && next > max(ratio*size, most/256) || size+next > most {
			break
		}
		from, size = from-1, size+next
	}
	return from
}

// tidied returns the verdict set with its newest verdict runs joined while they are of about one size,
// and together under some bytes. It takes over the hold on the verdict set's verdict runs, even if it fails.
func (p *partition) tidied(d *verdictSet, most int) (*verdictSet, error) {
	from := joinFrom(d.verdictRuns, most)
	if from >= len(d.verdictRuns)-1 {
		return d, nil
	}
	joined, err := p.joinVerdictRuns(d.verdictRuns[:from], d.verdictRuns[from:])
	if err != nil {
		release(d.verdictRuns)
		return nil, err
	}
	release(d.verdictRuns[from:])
	return &verdictSet{append(d.verdictRuns[:from:from], joined), d.edition, d.rollup}, nil
}
