package query

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
)

// A PreviewRequest asks what a draft treaty would change.
type PreviewRequest struct {
	Treaty []byte // the draft's text; it need not be signed
	Cursor string // the Next of the page before
	Limit  int    // DefaultLimit if zero
	Stale  bool
}

// Preview judges every fact under both the treaty in force and a draft, and
// returns counts and a page, in order of name, of those whose outcome
// would differ. It changes nothing. Each page judges everything again, which takes
// seconds at millions of facts, so offer it only to operators.
func (r *Reader) Preview(ctx context.Context, req PreviewRequest) (preview answer.Preview, err error) {
	ask := previewAsk{Treaty: req.Treaty, Stale: req.Stale}
	if len(req.Treaty) == 0 {
		return preview, fmt.Errorf("%w: treaty: the draft is empty", rpc.ErrRefused)
	}
	if ask.Limit, err = pageSize(req.Limit, DefaultLimit); err != nil {
		return preview, err
	}
	if ask.After, err = decodeCursor[position](nameCursor, req.Cursor); err != nil {
		return preview, err
	}
	preview, fresh, err := r.previewQuery().ask(ctx, r, nil, req.Stale, ask)
	if err == nil && fresh.OnSummary() {
		if err = r.checkDraftOnSummary(req.Treaty); err != nil {
			return answer.Preview{}, err
		}
	}
	preview.Facts, preview.Freshness = filled(preview.Facts), fresh.Unpictured()
	for i := range preview.Facts { // only now, so that a draft which changes nothing but clear is still listed
		preview.Facts[i].Now.Qualify(fresh.Caveats())
		preview.Facts[i].Draft.Qualify(fresh.Caveats())
	}
	if len(preview.Facts) > ask.Limit {
		preview.Facts = preview.Facts[:ask.Limit]
		preview.Next = encodeCursor(nameCursor, listOfFacts.position(0, preview.Facts[ask.Limit-1].Key))
	}
	return preview, err
}

// ErrNeedsHistory means that the answer cannot be known from a summary. Ask again once the records have come.
var ErrNeedsHistory = errors.New("a partner's summary stands in for its records, and leaves out reports that this draft may weigh; preview it once the history has come")

// checkDraftOnSummary refuses a draft that may weigh what a summary's rows have left out.
func (r *Reader) checkDraftOnSummary(text []byte) error {
	draft, err := under(r.store.Policy(), text)
	if err == nil && draft.TreatiesThatWeigh() > len(draft.Earlier) {
		return ErrNeedsHistory
	}
	return err
}

type previewAsk struct {
	Treaty []byte
	After  *position
	Limit  int
	Stale  bool
}

func (ask previewAsk) newPage() *topn.Set[answer.Difference] {
	return topn.New(ask.Limit+1, func(a, b answer.Difference) int { return compareKeys(a.Key, b.Key) })
}

func count(n *int64, when bool) {
	if when {
		*n++
	}
}

func (r *Reader) previewQuery() survey[previewAsk, answer.Preview] {
	run := func(ctx context.Context, shards []store.Shard, ask previewAsk) (answer.Preview, error) {
		return newSurvey("", func(ask previewAsk, shards iter.Seq[store.Shard]) (answer.Preview, error) {
			return r.previewShards(ctx, ask, shards)
		}, joinPreviews).Run(ctx, shards, ask)
	}
	return survey[previewAsk, answer.Preview]{store.Query[previewAsk, answer.Preview]{Name: "preview", Run: run}, joinPreviews}
}

func (r *Reader) previewShards(ctx context.Context, ask previewAsk, shards iter.Seq[store.Shard]) (sum answer.Preview, err error) {
	var now, draft *verdict.Policy
	page := ask.newPage()
	differs := func(d answer.Difference) {
		was, would := d.Now, d.Draft
		sum.Changed++
		count(&sum.ValueChanged, was.Value != would.Value)
		count(&sum.HazardChanged, was.Hazard != would.Hazard)
		count(&sum.NewlyContested, was.Status != would.Status && would.Status == verdict.Contested.String())
		count(&sum.NewlySettled, was.Status != would.Status && would.Status == verdict.Settled.String())
		if ask.After == nil || listOfFacts.position(0, d.Key).compare(*ask.After) > 0 {
			page.Add(d)
		}
	}
	for shard := range shards {
		if now == nil {
			now = shard.Picture.Policy()
			if draft, err = under(now, ask.Treaty); err != nil {
				return sum, err
			}
		}
		grouped, judged, err := r.Links.Compare(ctx, shard, draft, ask.Stale, differs)
		if err != nil {
			return sum, err
		}
		sum.Examined += int64(judged + shard.Picture.Compare(now, draft, differs, grouped...))
	}
	sum.Facts = page.Sorted()
	return sum, nil
}

func joinPreviews(ask previewAsk, parts []answer.Preview) (sum answer.Preview) {
	page := ask.newPage()
	for _, part := range parts {
		sum.Examined += part.Examined
		sum.Changed += part.Changed
		sum.ValueChanged += part.ValueChanged
		sum.HazardChanged += part.HazardChanged
		sum.NewlyContested += part.NewlyContested
		sum.NewlySettled += part.NewlySettled
		for _, d := range part.Facts {
			page.Add(d)
		}
	}
	sum.Facts = page.Sorted()
	return sum
}
