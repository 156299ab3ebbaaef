package query

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strconv"
	"strings"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A ListRequest asks for a page of facts or things.
type ListRequest struct {
	Filter
	Key        answer.Key         // if given, exactly this thing, or this fact
	Shapes     bool               // give each fact its thing's Geometry; a page may then end before Limit
	Unplaced   bool               // every fact of a thing with no place passes BBox
	Placed     bool               // no thing with no place passes BBox or Area
	Mapped     bool               // no thing with no place is listed; a warning tells of those that BBox would pass
	Sort       geometry.Sort      // if given, only things whose shapes have such parts
	Chosen     bool               // a thing passes only if the fact that stands for it with no filter does
	Once       bool               // agreed ids are listed only under the first, as totals count them
	Unlisted   bool               // only facts whose value the treaty does not list, and that may be hazards
	Numbers    bool               // only facts whose value is a number
	Names      bool               // give each fact its thing's Name, as a search does anyway
	Shareable  bool               // only what another network may be shown, as it would be shown
	Partitions []record.Partition // all if empty
	Cursor     string             // the Next of the page before, under the same filter
	Limit      int                // DefaultLimit if zero
	Stale      bool
}

// Facts lists facts in byte order of thing and attribute. A cursor holds the last
// name listed, so a fact that passes the filter throughout is on exactly one
// page, whatever is written meanwhile.
func (r *Reader) Facts(ctx context.Context, req ListRequest) (answer.Page, error) {
	return r.list(ctx, listOfFacts, req, fetchFacts)
}

// Things is Facts with one entry for each thing: of its facts that pass the
// filter, the one most in need of attention.
func (r *Reader) Things(ctx context.Context, req ListRequest) (answer.Page, error) {
	return r.list(ctx, listOfThings, req, fetchFacts)
}

// Escalated lists the escalated facts, most urgent first and then by name. Every
// contested fact comes before those that are escalated for another
// reason. A fact whose rank changes between pages may be passed
// over or listed twice; the change feed misses nothing.
func (r *Reader) Escalated(ctx context.Context, req ListRequest) (answer.Page, error) {
	return r.list(ctx, listOfEscalated, req, fetchFacts)
}

type listKind uint8

const (
	listOfFacts listKind = iota
	listOfThings
	listOfEscalated
)

// A position is a place in a list.
type position struct {
	_                struct{} `cbor:",toarray"`
	Rank             int
	Thing, Attribute string
}

// position keeps only what orders this kind of list.
func (k listKind) position(rank int, key answer.Key) position {
	switch k {
	case listOfThings:
		return position{Thing: key.Thing}
	case listOfFacts:
		rank = 0
	}
	return position{Rank: rank, Thing: key.Thing, Attribute: key.Attribute}
}

func (p position) compare(q position) int {
	if p.Rank != q.Rank {
		return cmp.Compare(q.Rank, p.Rank)
	}
	return compareKeys(answer.Key{Thing: p.Thing, Attribute: p.Attribute}, answer.Key{Thing: q.Thing, Attribute: q.Attribute})
}

type listAsk struct {
	Kind      listKind
	Filter    picture.Filter
	After     *position
	Limit     int
	Counted   bool // the total is known, so a list by name need read only this page's rows
	Shapes    bool
	Once      bool `cbor:",omitempty"`
	Names     bool
	Digests   bool `cbor:",omitempty"`
	Shareable bool // see picture.Row.Shareable
	// Guards are today's, for the census of an earlier time whose rules may have guarded less.
	Guards sharing.Marks
}

type listPart struct {
	Facts []answer.Summary // the first, in order
	End   *position        // of Facts, if more follow
	Total int64
}

// totalMark parts a cursor from the total of its list's first page. To count again for each would make a walk quadratic.
const totalMark = "."

// A fetch reads a page's parts from the stores, and joins them.
type fetch func(ctx context.Context, r *Reader, parts []record.Partition, stale bool, ask listAsk) (listPart, answer.Freshness, error)

func (r *Reader) list(ctx context.Context, kind listKind, req ListRequest, read fetch) (page answer.Page, err error) {
	ask, format := listAsk{Kind: kind, Shapes: req.Shapes, Once: req.Once, Shareable: req.Shareable}, byte(nameCursor)
	if kind == listOfEscalated {
		format = rankCursor
	}
	if ask.Filter, err = r.compile(ctx, req.Filter, req.Stale); err != nil {
		return page, err
	}
	ask.Filter.Sort, ask.Filter.Numbers, ask.Filter.Chosen, ask.Filter.SharedNames = req.Sort, req.Numbers, req.Chosen, req.Shareable
	ask.Filter.Unlisted = req.Unlisted
	ask.Names = req.Names || ask.Filter.Text != ""
	// An empty part of the network says nothing of a filter.
	doubt := req.Cursor == "" && len(req.Partitions) == 0 && req.Key == answer.Key{}
	switch {
	case req.Mapped:
		if ask.Filter.Unplaced = picture.NoUnplaced; ask.Filter.Box == nil {
			ask.Filter.Box, _ = geometry.NewBox(-180, -90, 180, 90) // it is on the globe
		}
	case req.Placed:
		ask.Filter.Unplaced = picture.NoUnplaced
	case req.Unplaced || kind == listOfEscalated: // a twin may queue a fact that looks harmless
		ask.Filter.Unplaced = picture.AllUnplaced
	}
	if ask.Filter.Key = req.Key; req.Key.Thing != "" {
		req.Partitions = []record.Partition{record.PartitionOf(req.Key.Thing)}
	} else if req.Thing != "" && len(req.Partitions) == 0 {
		for _, thing := range append(picture.Items(req.Thing), req.Thing) {
			req.Partitions = append(req.Partitions, record.PartitionOf(thing))
		}
	}
	if ask.Limit, err = pageSize(req.Limit, DefaultLimit); err != nil {
		return page, err
	}
	cursor, counted, _ := strings.Cut(req.Cursor, totalMark)
	if ask.After, err = decodeCursor[position](format, cursor); err != nil {
		return page, err
	}
	total, err := strconv.ParseUint(counted, 10, 63)
	if ask.Counted = err == nil && ask.After != nil && kind != listOfEscalated; !ask.Counted && cursor != req.Cursor {
		return page, errBadCursor
	}
	part, fresh, err := read(ctx, r, req.Partitions, req.Stale, ask)
	if ask.Counted {
		part.Total = int64(total)
	}
	page = answer.Page{Facts: filled(part.Facts), Total: part.Total, Freshness: fresh}
	if part.End != nil {
		page.Next = encodeCursor(format, part.End)
		if kind != listOfEscalated {
			page.Next += totalMark + strconv.FormatInt(page.Total, 10)
		}
	}
	switch {
	case err != nil || !doubt:
	case page.Total == 0 && kind != listOfEscalated && onlySearches(ask.Filter): // no second scan is needed to tell why
		page.Warnings = []string{termsOf(ask.Filter)[0].Warning}
	default:
		found := slices.ContainsFunc(page.Facts, func(s answer.Summary) bool { return ask.Filter.Box == nil || s.Position != nil })
		page.Warnings, err = r.warnings(ctx, ask.Filter, found, req.Stale)
	}
	if err == nil && doubt && req.Mapped {
		err = r.warnOfUnmapped(ctx, &page, ask.Filter, req.Stale)
	}
	return page, err
}

// warnOfUnmapped says if a map lacks what could be anywhere on it.
func (r *Reader) warnOfUnmapped(ctx context.Context, page *answer.Page, f picture.Filter, stale bool) error {
	f.Unplaced, f.Sort = picture.OnlyWaryUnplaced, 0
	matched, _, err := matchedQuery.ask(ctx, r, nil, stale, []term{{Filter: f}})
	if err == nil && matched[0] != unmatched {
		page.Warnings = append(page.Warnings, "this layer lacks things that have no place, and some are not known to be safe: the layer facts has them")
	}
	return err
}

func (ask listAsk) positionOf(s *answer.Summary) position { return ask.Kind.position(s.Rank, s.Key) }

func (ask listAsk) newPage() *topn.Set[*answer.Summary] {
	return topn.New(ask.Limit+1, func(a, b *answer.Summary) int { return ask.positionOf(a).compare(ask.positionOf(b)) }).Within(maxPageBytes, summarySize)
}

// partOf cuts facts to a page. If end is not nil, facts after it may be missing.
func (ask listAsk) partOf(page *topn.Set[*answer.Summary], end *position, total int64) listPart {
	sorted := page.Sorted()
	part, size := listPart{Facts: make([]answer.Summary, 0, len(sorted)), End: end, Total: total}, 0
	for i, s := range sorted {
		if i == ask.Limit || size >= maxPageBytes || end != nil && ask.positionOf(s).compare(*end) > 0 {
			part.End = new(ask.positionOf(sorted[i-1]))
			break
		}
		part.Facts, size = append(part.Facts, *s), size+summarySize(s)
	}
	return part
}

// summary returns false for a row that is left out for resting on home-only reports.
func (ask listAsk) summary(row picture.Row) (s answer.Summary, kept bool) {
	if ask.Shareable && !row.Shared() {
		s, kept = row.ForOthers()
	} else if s, kept = row.Summary(), true; ask.Shapes {
		s.Geometry = row.Place().Shape
	}
	if !ask.Shareable && row.OnlyLoadedBack() { // or an edit of the row would stay at home
		s.HomeOnly = false
	}
	return s, kept && (!ask.Shareable || !s.HomeOnly)
}

// rows yields a shard's rows of the list, each with its rank if that orders the list.
func (ask listAsk) rows(_ store.Shard, v picture.View) iter.Seq2[picture.Row, int] {
	rows := v.Facts(ask.Filter)
	switch ask.Kind {
	case listOfEscalated:
		return queueOf(v, ask.Filter)
	case listOfThings:
		rows = v.Things(ask.Filter)
	}
	repeats := repeatsIn(v, &ask.Filter)
	return func(yield func(picture.Row, int) bool) {
		rows(func(row picture.Row) bool { return ask.Once && repeats(row) || yield(row, 0) })
	}
}

// queueOf yields the rows that pass a filter and are in the queue, each with its rank.
// Linked ids are listed under the first that passes.
func queueOf(v picture.View, filter picture.Filter) iter.Seq2[picture.Row, int] {
	repeats := repeatsIn(v, &filter)
	return func(yield func(picture.Row, int) bool) {
		for row := range v.Escalated(filter) {
			if !repeats(row) && !yield(row, row.Rank()) {
				return
			}
		}
	}
}

// labeller returns a function that gives facts the names of their things, if those are wanted.
func labeller(v picture.View, wanted bool, f *picture.Filter) func(*answer.Summary) {
	nameOf := v.Names(f.Text)
	return func(s *answer.Summary) {
		if !wanted {
			return
		}
		if name := nameOf(s.Thing); !name.HomeOnly || !f.SharedNames {
			s.Name, s.HomeOnly = name.Text, s.HomeOnly || name.HomeOnly
		}
	}
}

var listQuery = newSurvey("list",
	func(ask listAsk, shards iter.Seq[store.Shard]) (listPart, error) {
		return ask.scan(shards, listAsk.rows), nil
	},
	listAsk.join)

// count returns how many rows a shard has of the list, if that is known without going through them.
func (ask listAsk) count(v picture.View) (picture.Count, bool) {
	if ask.Kind != listOfFacts {
		return picture.Count{}, false
	}
	return v.Count(ask.Filter, ask.Once)
}

// scan picks a page from the rows of some shards, and counts them.
func (ask listAsk) scan(shards iter.Seq[store.Shard], rows func(listAsk, store.Shard, picture.View) iter.Seq2[picture.Row, int]) listPart {
	page, total := ask.newPage(), int64(0)
	for shard := range shards {
		if ask.Kind == listOfEscalated {
			shard.Followed()
		}
		shard.Picture.Read(func(v picture.View) {
			label := labeller(v, ask.Names, &ask.Filter)
			ask, counted := ask, ask.Counted
			if n, known := ask.count(v); known {
				if total, counted = total+n.Facts, true; n.Facts == 0 {
					return
				}
				ask.Filter.From = max(ask.Filter.From, n.From)
			}
			if counted && ask.After != nil {
				ask.Filter.From = max(ask.Filter.From, ask.After.Thing)
			}
			past := false // the page, for good: the rest are only counted
			for row, rank := range rows(ask, shard, v) {
				if !counted {
					total++
				}
				if past {
					continue
				}
				at := ask.Kind.position(rank, row.Key())
				if bound := page.Bound(); bound != nil && at.compare(ask.positionOf(*bound)) > 0 {
					if counted {
						break
					}
					past = ask.Kind != listOfEscalated
					continue
				}
				if ask.After != nil && at.compare(*ask.After) <= 0 {
					continue
				}
				if s, ok := ask.summary(row); ok {
					if label(&s); ask.Digests {
						s.Digest = row.InputsDigest()
					}
					page.Add(&s)
				}
			}
		})
	}
	return ask.partOf(page, nil, total)
}

func (ask listAsk) join(parts []listPart) listPart {
	if len(parts) == 1 {
		return parts[0]
	}
	page, total := ask.newPage(), int64(0)
	var end *position
	for _, part := range parts {
		if total += part.Total; part.End != nil && (end == nil || part.End.compare(*end) < 0) {
			end = part.End
		}
		for i := range part.Facts {
			page.Add(&part.Facts[i])
		}
	}
	return ask.partOf(page, end, total)
}
