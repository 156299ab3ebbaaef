package picture

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A mirror is sheets of Amendments, which lie over a partition's own in a Mirrored view. It never changes, no
// checkpoint holds it, and no digest covers it. Its rows take their counts of changes from the partition's docket.
type mirror struct {
	docket     // its Totals and News are what it adds to the partition's
	generation uint64
	policy     *verdict.Policy // under which all its rows were made, or nil while they are being made again
}

// memoKey is that of the row whose value is a thing's memo. Like a statement on a link, no view shows it.
func memoKey(thing string) run.Key {
	return run.Key{Thing: thing, Attribute: record.LinkPrefix, Fact: true}
}

// Mirrored has the read's views show the mirror. It must have been brought up to date for this read.
func (p *Partition) Mirrored() { p.mirrored = true }

// IsMirrored reports whether they do.
func (p *Partition) IsMirrored() bool { return p.mirrored }

// Generation changes whenever the partition is rebuilt, and so loses its mirror.
func (p *Partition) Generation() uint64 { return p.generation.Load() }

// heldMirror returns the mirror, whose sheets the caller releases.
func (p *partition) heldMirror() *mirror {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.mirror == nil || p.mirror.generation != p.generation.Load() {
		return &mirror{generation: p.generation.Load()}
	}
	hold(p.mirror.sheets)
	return p.mirror
}

// Amend puts some amendments, which are in order, in the mirror of a Generation. They were made under a policy.
// With whole, the caller says that all the mirror's rows now are.
func (p *Partition) Amend(generation uint64, amendments []*Amendment, policy *verdict.Policy, whole bool) error {
	defer p.settling.take()()
	old := p.heldMirror()
	if !whole && policy != old.policy {
		policy = nil
	}
	if len(amendments) == 0 && policy == old.policy && generation == old.generation {
		release(old.sheets)
		return nil
	}
	return p.addSheet(old, generation, policy, func(w *amender) {
		for _, a := range amendments {
			w.amend(a)
		}
	})
}

// mostUntidy sheets are left unjoined. A merge adds many in a row, and joining at each would write every row several times.
const mostUntidy = 7

// worthJoining returns the bytes of the newest sheets: two at least, and each before those that is no larger than all after it.
// So a mirror that is made in many batches has each row written a few times, and not once for every few batches.
func worthJoining(sheets []*sheet) (bytes int) {
	for i, s := range slices.Backward(sheets) {
		if i < len(sheets)-2 && s.Size() > bytes {
			break
		}
		bytes += s.Size()
	}
	return bytes
}

// addSheet lays what write gives over a mirror, and takes over the hold on that. The caller has the turn to settle.
func (p *partition) addSheet(old *mirror, generation uint64, policy *verdict.Policy, write func(*amender)) error {
	p.mu.Lock()
	own := p.docket
	defer release(hold(own.sheets))
	p.mu.Unlock()
	w := amender{Writer: writers.Take(), old: cursorsOf(old.sheets), beneath: cursorsOf(own.sheets), standing: old.standing}
	defer writers.GiveBack(w.Writer)
	w.Changes = own.Changes
	write(&w)
	d := &docket{sheets: slices.Clip(old.sheets), standing: w.standing}
	if !w.Empty() {
		d.sheets = append(d.sheets, &sheet{p.spill(w.Finish(p.picture.dir)), extent{Changes: w.Changes}})
	}
	var err error
	if len(d.sheets) > mostUntidy {
		d, err = p.tidied(d, min(worthJoining(d.sheets), p.mostMerged()))
	}
	if err == nil {
		err = p.installMirror(&mirror{*d, generation, policy}, cmp.Or(w.old.Err(), w.beneath.Err()))
	}
	p.mend(old.generation, err)
	return err
}

// installMirror takes over the hold on a mirror's sheets, and uses it unless it was made with an error.
func (p *partition) installMirror(m *mirror, err error) error {
	p.mu.Lock()
	if p.generation.Load() != m.generation {
		err = errReset
	} else if err == nil {
		counted := *p.docket
		counted.Changes = m.Changes
		p.docket, p.mirror, m = &counted, m, cmp.Or(p.mirror, new(mirror))
	}
	p.mu.Unlock()
	release(m.sheets)
	return err
}

// An amender writes a sheet over those of a mirror.
type amender struct {
	*run.Writer
	old, beneath run.Cursors // of the mirror's sheets, and of the partition's own
	standing
	before, rows []amendedRow // room for one thing's
}

func (w *amender) amend(a *Amendment) {
	before, was, mirrored := w.read(a.Thing)
	if a.idle && !mirrored {
		return
	}
	rows := append(append(w.rows[:0], a.rows...), amendedRow{attribute: record.LinkPrefix})
	for _, r := range before {
		if _, kept := slices.BinarySearchFunc(a.rows, r, byAttribute); !kept {
			rows = append(rows, amendedRow{r.attribute, goneRow})
		}
	}
	w.rows = rows
	slices.SortFunc(rows, byAttribute)
	seed := xxh3.HashStringSeed(strings.Join(a.SameAs, "\x00"), a.place.hash(a.Thing))
	for i := range rows {
		r := &rows[i]
		if r.news != 0 {
			r.news = fold(mix(mix(mix(r.told(), seed), uint64(r.rank)<<8|uint64(r.marks)), xxh3.HashString(a.fact(r.attribute).Reason))) | 1
		}
		r.hash, a.News = r.news, a.News+r.news
		if at, had := slices.BinarySearchFunc(before, *r, byAttribute); had && before[at].news == r.news {
			r.changed = before[at].changed
		} else if r.attribute != record.LinkPrefix {
			w.Changes++
			r.changed = w.Changes
		}
		w.follow(a.Thing, r, before)
	}
	w.News, w.Totals = w.News+a.News-was.News, w.Totals.Plus(Totals{Facts: a.Added - was.Added, Contested: a.Contested - was.Contested})
	a.place.write(w.Writer)
	w.End(run.Key{Thing: a.Thing}, 0)
	for _, r := range rows {
		if r.attribute == record.LinkPrefix {
			r.value = a.value()
		}
		r.write(w.Writer)
		w.End(run.Key{Thing: a.Thing, Attribute: r.attribute, Fact: true}, 0)
	}
}

func byAttribute(a, b amendedRow) int { return cmp.Compare(a.attribute, b.attribute) }

// read returns a glance at each row that the mirror has of a thing, and its memo.
func (w *amender) read(thing string) (rows []amendedRow, was addend, mirrored bool) {
	rows = w.before[:0]
	defer func() { w.before = rows }()
	w.old.Seek(run.Key{Thing: thing, Fact: true})
	for c := w.old.Least(); c != nil && c.Key.Thing == thing; c = w.old.After(c) {
		if c.Key == memoKey(thing) {
			was, _ = addendAt(c)
			mirrored = true
		} else {
			rows = append(rows, amendedRow{attribute: c.Key.Attribute})
			rows[len(rows)-1].readVerdict(c)
		}
	}
	return rows, was, mirrored
}

// value puts the addend first, since replacing a memo needs no more of it.
func (m *memo) value() record.Value {
	rest := wire.MustMarshal(m)
	b := append(make([]byte, 0, len(record.LinkPrefix)+addendBytes+len(rest)), record.LinkPrefix...)
	for _, n := range [...]uint64{uint64(m.Added), uint64(m.Contested), m.News} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	return record.TextValue(string(append(b, rest...)))
}

const addendBytes = 24

func addendAt(c *run.Cursor) (_ addend, rest string) {
	var r row
	r.readVerdict(c)
	text := strings.TrimPrefix(r.value.Text, record.LinkPrefix)
	var b [addendBytes]byte
	n, at := copy(b[:], text), binary.LittleEndian.Uint64
	return addend{int64(at(b[:])), int64(at(b[8:])), at(b[16:])}, text[n:]
}

func memoAt(c *run.Cursor) (m memo) {
	_, rest := addendAt(c)
	_ = wire.Unmarshal([]byte(rest), &m) // this process wrote it, and its page has a checksum
	return m
}

func (m *memo) fact(attribute string) factMemo {
	if at, found := slices.BinarySearchFunc(m.Facts, attribute, func(f factMemo, attribute string) int { return cmp.Compare(f.Attribute, attribute) }); found {
		return m.Facts[at]
	}
	return factMemo{}
}

var errUnmirrored = errors.New("the rows of linked things are being made again")

// showMirror lays the mirror over the view's docket. It fails with errReset if the docket is from before the mirror's last change.
func (v *view) showMirror() error {
	m := v.read.heldMirror()
	if m.policy != v.edition.policy || m.Changes > v.feed.Changes {
		release(m.sheets)
		if release(v.docket.sheets); m.policy != v.edition.policy {
			return errUnmirrored
		}
		return errReset
	}
	d := *v.docket
	d.sheets, d.Totals = slices.Concat(d.sheets, m.sheets), d.Totals.Plus(m.Totals)
	v.docket, v.feed.News, v.memos = &d, v.feed.News+m.News, memos{sheets: m.sheets}
	return nil
}

// MirrorTotals returns what the mirror adds to the partition's counts, if the read is Mirrored.
func (p *Partition) MirrorTotals() Totals {
	if !p.mirrored {
		return Totals{}
	}
	m := p.heldMirror()
	if release(m.sheets); m.policy != p.Policy() {
		p.note(errUnmirrored)
	}
	return m.Totals
}

// memos finds those of a view's things, quickest in order of name.
type memos struct {
	sheets  []*sheet
	cursors run.Cursors
	thing   string // the last that was sought
	found   memo
}

// memoOf returns a thing's memo, which is empty if it is not mirrored. It is valid until the next call.
func (v *view) memoOf(thing string) *memo {
	m := &v.memos
	if len(m.sheets) == 0 || thing == m.thing {
		return &m.found
	}
	if m.cursors == nil || thing < m.thing {
		m.cursors = cursorsOf(m.sheets)
	}
	m.thing, m.found = thing, memo{}
	if c := m.cursors.Find(memoKey(thing)); c != nil {
		m.found = memoAt(c)
	}
	if err := m.cursors.Err(); err != nil {
		v.read.note(err)
		v.read.mend(v.generation, err)
	}
	return &m.found
}

// Secondary reports whether the row's thing is agreed to be one whose id sorts before it. Whatever counts things or
// cases leaves it out. No row is under a filter on ids, which the first id may not pass.
func (r Row) Secondary() bool {
	return r.view.memoOf(r.key.Thing).Secondary && r.sieve.Key.Thing == "" && r.sieve.Thing == "" && r.sieve.Text == ""
}

// FirstID is answer.Summary.FirstID.
func (r Row) FirstID() string {
	if m := r.view.memoOf(r.key.Thing); m.Secondary {
		return m.SameAs[0]
	}
	return r.key.Thing
}

// Doubt returns the reason for which a twin or a link queues the fact, or "".
func (r Row) Doubt() string { return r.memo().Reason }

func (r Row) memo() factMemo { return r.view.memoOf(r.key.Thing).fact(r.key.Attribute) }

// annotate gives a row's summary what its memo adds.
func (r Row) annotate(s *answer.Summary) {
	m := r.view.memoOf(r.key.Thing)
	if reason := r.Doubt(); reason != "" {
		s.Reasons = append(s.Reasons, reason)
	}
	if s.SameAs = m.SameAs; r.ofThing && s.Clear && m.Unsafe {
		s.Clear, s.HomeOnly = false, s.HomeOnly || m.UnsafeAtHome
	}
}

// Pairs yields the pairs of each mirrored thing, from one on and in order.
func (v View) Pairs(from string) iter.Seq2[string, sameas.Pair] {
	return func(yield func(string, sameas.Pair) bool) {
		cursors := cursorsOf(v.memos.sheets)
		defer func() { v.read.note(cursors.Err()) }()
		cursors.Seek(run.Key{Thing: from})
		for c := cursors.Least(); c != nil; c = cursors.After(c) {
			if c.Key.Attribute != record.LinkPrefix {
				continue
			}
			for _, pair := range memoAt(c).Pairs {
				if !yield(c.Key.Thing, pair) {
					return
				}
			}
		}
	}
}
