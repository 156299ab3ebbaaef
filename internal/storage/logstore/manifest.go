package logstore

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/storage/segfile"
)

// ManifestFile lists what the packs hold, so that Open need not read them. It has the
// state file's form. One that is old, spoiled or missing costs only time.
const ManifestFile = "manifest"

const manifestFormat = 3

type manifest struct {
	Packs segfile.Manifest // the bytes in which there is no piece but these
	Logs  []listedLog
	// Tallies may cover what lies in the write-ahead files, or has been lost since.
	Tallies []Tally
	// Things has an entry for each piece of each log in turn. Release 0.2.0 wrote none.
	Things []thingSet
	// Aside came with version 3.
	Aside []asidePiece `cbor:",omitempty"`
}

type listedLog struct {
	_      struct{} `cbor:",toarray"`
	Log    frontier.Log
	Pieces []listedPiece
}

type listedPiece struct {
	_             struct{} `cbor:",toarray"`
	Range         frontier.Range
	Block, Survey [3]uint32 // file, offset and size; the survey's may be zero
	Cuttable      bool
	Draft         bool
	Plain         int
	Kinds         kinds
	Fences        fences
}

func listPlace(at segfile.Place) [3]uint32 { return [...]uint32{at.Segment, at.Offset, at.Size} }

func placeOf(at [3]uint32) segfile.Place {
	return segfile.Place{Segment: at[0], Offset: at[1], Size: at[2]}
}

// surveyMark starts the payload of a frame that holds a survey. No block's CBOR starts with it.
const surveyMark = 1

// Unlisted says how much a start would have to do beyond reading the manifest and
// the tails: the bytes to unpack, plus the records to count.
func (l *Ledger) Unlisted() int64 { return l.unlisted.Load() }

// Checkpoint moves surveys from memory to the pack shelf, and writes the manifest.
func (l *Ledger) Checkpoint() error {
	unlisted := l.unlisted.Load()
	if err := l.saveSurveys(); err != nil {
		return err
	}
	if unlisted <= threshold.MuchUnlisted { // otherwise a merge or a rush is under way
		l.raiseCrests()
	}
	// Once the writers are out, every block in these bytes is a piece or never will be.
	m := manifest{Packs: l.packs.Manifest(nil), Aside: l.faults.listAside()}
	l.readers.wait()
	for p := range l.partitions {
		l.partitions[p].list(&m)
	}
	l.saving <- struct{}{}
	defer func() { <-l.saving }()
	if l.closed {
		return errors.New("the ledger is closed")
	}
	if err := writeChecked(l.Disk, ManifestFile, manifestFormat, m); err != nil {
		return fmt.Errorf("save %s: %w", ManifestFile, err)
	}
	l.unlisted.Add(-unlisted)
	return nil
}

func (l *Ledger) saveSurveys() error {
	const atOnce = 256
	unsaved := slices.DeleteFunc(l.allPieces(), func(p *piece) bool { kept := p.survey.Load(); return kept.bytes == nil || kept.place.Size > 0 })
	for some := range slices.Chunk(unsaved, atOnce) {
		payloads := make([][]byte, len(some))
		for i, p := range some {
			payloads[i] = append([]byte{surveyMark}, p.survey.Load().bytes...)
		}
		places, err := l.packs.Append(payloads...)
		if err != nil {
			return err
		}
		for i, p := range some {
			p.survey.Store(&keptSurvey{place: places[i]})
		}
	}
	return nil
}

func (p *partition) list(m *manifest) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, log := range p.logs {
		listed := listedLog{Log: log.Log}
		for _, p := range log.pieces {
			m.Things = append(m.Things, thingSet(p.things.Load()))
			listed.Pieces = append(listed.Pieces, listedPiece{
				Range: p.span.Range, Block: listPlace(*p.place.Load()), Survey: listPlace(p.survey.Load().place),
				Cuttable: p.cuttable, Draft: p.draft, Plain: p.plain, Kinds: p.kinds, Fences: p.fences,
			})
		}
		m.Logs = append(m.Logs, listed)
	}
	for _, origin := range slices.Sorted(maps.Keys(p.reckonings)) {
		r := p.reckonings[origin]
		m.Tallies = append(append(m.Tallies, r.offers...), r.tally)
	}
}

// unlist gives each partition the manifest's tallies, and those of its pieces that the shelf has passed over.
func (l *Ledger) unlist(m manifest, found []holdings) {
	for _, log := range m.Logs {
		h := &found[log.Log.Partition]
		for _, listed := range log.Pieces {
			var things thingSet
			if len(m.Things) > 0 {
				things, m.Things = m.Things[0], m.Things[1:]
			}
			at, survey := placeOf(listed.Block), &keptSurvey{place: placeOf(listed.Survey)}
			if !l.packs.Passed(at) {
				continue
			}
			if !l.packs.Passed(survey.place) {
				survey = new(keptSurvey)
			}
			p := &piece{span: frontier.Span{Log: log.Log, Range: listed.Range}, cuttable: listed.Cuttable, draft: listed.Draft, plain: listed.Plain, kinds: listed.Kinds, fences: listed.Fences}
			p.place.Store(&at)
			p.survey.Store(survey)
			p.things.Store(uint64(things))
			h.pieces = append(h.pieces, p)
		}
	}
	for _, t := range m.Tallies {
		if len(t.Spans) > 0 {
			part := &l.partitions[t.Spans[0].Log.Partition]
			r := part.reckoning(t.Spans[0].Log.Origin)
			r.offers = append(r.offers, t)
		}
	}
}

// A keptSurvey is in memory until the next Checkpoint, and then on the pack shelf. If it is in neither, it is made again.
type keptSurvey struct {
	bytes survey
	place segfile.Place
	crest *crest // that covers it, or nil
	apart bool   // none had room for it
}

// tinySurvey is the size up to which one stays in memory once it has been read. Ended lives leave many
// small pieces that nothing can join, and every count looks at all their surveys.
const tinySurvey = 96

// surveyOf returns a piece's survey. The caller has entered l.readers, or is upkeep.
func (l *Ledger) surveyOf(p *piece) (survey, error) {
	kept := p.survey.Load()
	if kept.bytes != nil {
		return kept.bytes, nil
	}
	if kept.place.Size > 0 {
		if payload, err := l.packs.Read(kept.place); err == nil {
			if len(payload) <= tinySurvey {
				p.survey.CompareAndSwap(kept, &keptSurvey{slices.Clone(payload[1:]), kept.place, kept.crest, kept.apart})
			}
			return payload[1:], nil
		}
	}
	l.edits.Add(1)
	b, err := l.read(p)
	if err != nil {
		return nil, err
	}
	o, err := outlineOf(b.Feed())
	if err == nil {
		l.keepSurvey(p, o.Survey)
	}
	return o.Survey, err
}

func (l *Ledger) keepSurvey(p *piece, s survey) {
	p.survey.Store(&keptSurvey{bytes: s})
	l.unlisted.Add(int64(len(s)))
}
