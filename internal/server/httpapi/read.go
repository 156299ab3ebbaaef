package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/query"
)

func (s *Server) routeReads() {
	route(s, "GET /v1/fact", Readers, "Read a fact's verdict and inputs", s.fact)
	route(s, "GET /v1/thing", Readers, "Read the verdicts on a thing", s.thing)
	route(s, "GET /v1/facts", Readers, "List facts", s.facts)
	route(s, "GET /v1/things", Readers, "List things, each by its fact most in need of attention", things(s.reader))
	route(s, "GET /v1/places", Finders, "Find things by name or nearness, without their facts", s.places)
	route(s, "GET /v1/contested", Readers, "List the facts that need a person's attention, most urgent first", s.contested)
	route(s, "GET /v1/changes", Readers, "Follow changes to facts", s.changes)
	route(s, "GET /v1/merges", Readers, "List the times that this network caught up with a partner", s.merges)
	route(s, "GET /v1/merges/changes", Readers, "List what a merge changed, most dangerous first", s.mergeChanges)
	route(s, "GET /v1/tile", Readers, "Read one square of the map", s.tile)
	route(s, "GET /v1/status", Readers, "Read counts, digests and import points", s.status)
	route(s, "GET /v1/clocks", Readers.Reading(OwnView), "Read how late it is, at least, in some eras", s.clocks)
	route(s, "POST /v1/preview", Operators.Reading(IfStale), "See what a draft treaty would change", s.preview)
}

// StaleParam is the query parameter of every read.
type StaleParam struct {
	Stale bool `query:"stale" doc:"Accept an answer labelled stale when there is no majority."`
}

// PartitionParam narrows a list, so that several readers can share it.
type PartitionParam struct {
	Partition []int `query:"partition" doc:"Only these partitions, from 0 to 255."`
}

func (p PartitionParam) partitions() (parts []record.Partition, err error) {
	for _, n := range p.Partition {
		if n < 0 || n >= record.Partitions {
			return nil, problem(http.StatusBadRequest, "partition: must be from 0 to %d", record.Partitions-1)
		}
		parts = append(parts, record.Partition(n))
	}
	return parts, nil
}

// FilterParams choose facts. A fact must pass all that are given.
type FilterParams struct {
	Text      string    `query:"text" doc:"Each of these words occurs in the thing's id, or in its attribute name, whatever the capitals and accents."`
	Thing     string    `query:"thing" doc:"Any of these things, with commas between."`
	Kind      string    `query:"kind" doc:"Any of these kinds, with commas between. A kind is the part of a thing's name before its first slash."`
	Attribute string    `query:"attribute" doc:"Any of these attributes, with commas between."`
	Value     string    `query:"value" doc:"Any of these values of the verdict, with commas between."`
	Authority string    `query:"authority" doc:"An input from any of these authorities, with commas between."`
	Status    string    `query:"status" doc:"Any of settled, contested, hearsay and unknown, with commas between."`
	Overdue   string    `query:"overdue" enum:"true,false" doc:"Only the facts that are overdue, or only those that are not."`
	BBox      []float64 `query:"bbox" doc:"West, south, east and north, in degrees. It touches the thing's shape. A thing with no place may be in it, so its facts pass unless they are known to be harmless."`
	Area      string    `query:"area" doc:"Any of these of the network's areas, with commas between. They pass things as bbox does."`
	Hazard    bool      `query:"hazard" doc:"Only facts whose value is a danger."`

	MayBeHazard bool `query:"may_be_hazard" doc:"Only facts whose value is a danger, or is unlisted."`
}

// NamesParam labels the facts of a list.
type NamesParam struct {
	Names bool `query:"names" doc:"Give each fact the name of its thing."`
}

// TreatyParam replays a verdict.
type TreatyParam struct {
	Treaty string `query:"treaty" doc:"The digest of an earlier or draft treaty to judge under."`
}

func (s *Server) treatyText(p TreatyParam) ([]byte, error) {
	if p.Treaty == "" {
		return nil, nil
	}
	if draft := s.Board.State().Draft(p.Treaty); draft != nil {
		return draft.Text, nil
	}
	return nil, problem(http.StatusBadRequest, "treaty: this network holds no treaty with that digest")
}

// missing adds import points to a "not found".
func missing(err error, f answer.Freshness) error {
	if !errors.Is(err, query.ErrNotFound) {
		return err
	}
	p := problem(http.StatusNotFound, "%v", err)
	p.Freshness, p.cause = &f, err
	return p
}

type factQuery struct {
	Thing     string `query:"thing" required:"true"`
	Attribute string `query:"attribute" required:"true"`
	Offset    int    `query:"offset" minimum:"0" doc:"The next_offset of the page before."`
	Limit     int    `query:"limit" minimum:"0" doc:"Inputs to return. The default is 100."`
	ExactParam
	RecordsParam
	TreatyParam
	KnownAtParam
	StaleParam
}

func (s *Server) fact(ctx context.Context, in *factQuery) (answer.Fact, error) {
	text, err := s.treatyText(in.TreatyParam)
	if err = cmp.Or(intake.CheckThing(in.Thing), intake.CheckName("attribute", in.Attribute, intake.MaxName), err); err != nil {
		return answer.Fact{}, err
	}
	var fact answer.Fact
	err = s.readLanded(ctx, answer.Key{Thing: in.Thing, Attribute: in.Attribute}, in.Exact, in.Stale, func(at answer.Key) (err error) {
		s.awaitRecords(ctx, in.RecordsParam, at.Thing)
		fact, err = s.reader.Fact(ctx, query.FactRequest{
			Thing: at.Thing, Attribute: at.Attribute, Offset: in.Offset, Limit: in.Limit, Treaty: text, Stale: in.Stale, KnownAt: in.KnownAt,
		})
		return err
	})
	if text != nil || awaitsHistory(fact.Verdict) {
		fact.Freshness = fact.Unpictured()
	}
	s.rulings.Mark(ctx, &fact.Verdict, fact.Freshness)
	tellOfTwins(&fact.Verdict, fact.Twins)
	return fact, missing(err, fact.Freshness)
}

type thingQuery struct {
	Thing string `query:"thing" required:"true"`
	After string `query:"after" doc:"The next of the page before."`
	Limit int    `query:"limit" minimum:"0" doc:"Inputs to return of each fact. The default is 100."`
	ExactParam
	RecordsParam
	TreatyParam
	KnownAtParam
	StaleParam
}

func (s *Server) thing(ctx context.Context, in *thingQuery) (answer.Thing, error) {
	text, err := s.treatyText(in.TreatyParam)
	if err = cmp.Or(intake.CheckThing(in.Thing), err); err != nil {
		return answer.Thing{}, err
	}
	var thing answer.Thing
	err = s.readLanded(ctx, answer.Key{Thing: in.Thing}, in.Exact, in.Stale, func(at answer.Key) (err error) {
		s.awaitRecords(ctx, in.RecordsParam, at.Thing)
		thing, err = s.reader.Thing(ctx, query.ThingRequest{Thing: at.Thing, After: in.After, Limit: in.Limit, Treaty: text, Stale: in.Stale, KnownAt: in.KnownAt})
		return err
	})
	if text != nil || slices.ContainsFunc(thing.Facts, awaitsHistory) {
		thing.Freshness = thing.Unpictured()
	}
	for i := range thing.Facts {
		s.rulings.Mark(ctx, &thing.Facts[i], thing.Freshness)
		tellOfTwins(&thing.Facts[i], thing.Twins)
	}
	return thing, missing(err, thing.Freshness)
}

// PageParams ask for one page of a list.
type PageParams struct {
	Cursor string `query:"cursor" doc:"Where the page before ended."`
	Limit  int    `query:"limit" minimum:"0" doc:"At most 10,000."`
	StaleParam
}

// ListParams ask for one page of a list of facts.
type ListParams struct {
	FilterParams
	NamesParam
	PartitionParam
	PageParams
}

func list(read func(context.Context, query.ListRequest) (answer.Page, error)) func(context.Context, *ListParams) (answer.Page, error) {
	return func(ctx context.Context, in *ListParams) (answer.Page, error) {
		parts, err := in.partitions()
		if err != nil {
			return answer.Page{}, err
		}
		return read(ctx, query.ListRequest{
			Filter: query.Filter(in.FilterParams), Names: in.Names, Partitions: parts, Cursor: in.Cursor, Limit: in.Limit, Stale: in.Stale,
		})
	}
}

type thingsQuery struct {
	ListParams
	AsTotals bool `query:"as_totals" doc:"List things as totals count them: agreed ids once, and in an area only those that have a place."`
}

func things(reader *query.Reader) func(context.Context, *thingsQuery) (answer.Page, error) {
	return func(ctx context.Context, in *thingsQuery) (answer.Page, error) {
		return list(func(ctx context.Context, req query.ListRequest) (answer.Page, error) {
			req.Once, req.Placed = in.AsTotals, in.AsTotals
			return reader.Things(ctx, req)
		})(ctx, &in.ListParams)
	}
}

type factsQuery struct {
	ListParams
	Shareable bool `query:"shareable" doc:"List only the rows that another network may be shown: nothing that rests on a home-only report, and no restricted kind. Hazards may be left out, and total still counts them."`
	Once      bool `query:"once" doc:"List a thing that has several agreed ids only under the first that passes the filter. The others are in same_as."`
}

func (s *Server) facts(ctx context.Context, in *factsQuery) (answer.Page, error) {
	return list(func(ctx context.Context, req query.ListRequest) (answer.Page, error) {
		req.Shareable, req.Once = in.Shareable, in.Once
		return s.reader.Facts(ctx, req)
	})(ctx, &in.ListParams)
}

type contestedQuery struct {
	Escalated bool `query:"escalated" doc:"Changes nothing: the list always has every queued fact."`
	ListParams
}

func (s *Server) contested(ctx context.Context, in *contestedQuery) (answer.Page, error) {
	return list(s.reader.Escalated)(ctx, &in.ListParams)
}

type tileQuery struct {
	Z int `query:"z" required:"true" doc:"The zoom of a Web Mercator tile."`
	X int `query:"x" required:"true"`
	Y int `query:"y" required:"true"`
	FilterParams
	NamesParam
	StaleParam

	Shapes bool `query:"shapes" doc:"Give each line and area a geometry for drawing: its lines and edges, and then its areas, simplified and cut to the tile."`
}

func (s *Server) tile(ctx context.Context, in *tileQuery) (answer.Tile, error) {
	return s.reader.Tile(ctx, query.TileRequest{Filter: query.Filter(in.FilterParams), Names: in.Names, Shapes: in.Shapes, Z: in.Z, X: in.X, Y: in.Y, Stale: in.Stale})
}

func (s *Server) status(ctx context.Context, in *StaleParam) (answer.Status, error) {
	return s.reader.Status(ctx, query.StatusRequest{Stale: in.Stale})
}

// A Draft is a treaty that need not be signed.
type Draft struct {
	Treaty string `json:"treaty" doc:"The draft's text."`
}

type previewQuery struct {
	PageParams
	Body Draft
}

func (s *Server) preview(ctx context.Context, in *previewQuery) (answer.Preview, error) {
	return s.reader.Preview(ctx, query.PreviewRequest{Treaty: []byte(in.Body.Treaty), Cursor: in.Cursor, Limit: in.Limit, Stale: in.Stale})
}
