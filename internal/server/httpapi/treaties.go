package httpapi

import (
	"context"
	"net/http"
	"slices"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

func (s *Server) routeTreaties() {
	route(s, "GET /v1/treaties", Readers.Reading(OwnView), "List the treaty's versions and drafts", s.treaties)
	route(s, "GET /v1/sharing", Readers.Reading(OwnView), "Read which members get each restricted kind", func(context.Context, *struct{}) (answer.Sharing, error) {
		state, home := s.Board.State(), []string{s.Identity.Network}
		return answer.SharingOf(state.Sharing(), slices.Concat(home, state.Others()), slices.Concat(home, state.Partners())), nil
	})
	route(s, "GET /v1/sharing/unconfirmed", Operators.Reading(Refuses), "List the stores that do not confirm every sharing rule",
		func(ctx context.Context, _ *struct{}) (apitypes.Unconfirmed, error) {
			return apitypes.Unconfirmed{Stores: s.Board.Unconfirmed(ctx, s.Board.State().ShareRules())}, nil
		})
	route(s, "GET /v1/treaty", Readers.Reading(OwnView), "Read a treaty", s.terms)
	route(s, "GET /v1/vocabulary", Members.Reading(OwnView), "Read the treaty in force, as a device needs it", s.vocabulary)
}

type vocabularyQuery struct {
	Held string `query:"held" doc:"The digest of the treaty that the caller has."`
}

func (s *Server) vocabulary(_ context.Context, in *vocabularyQuery) (apitypes.Vocabulary, error) {
	state := s.Board.State()
	out := apitypes.Vocabulary{Digest: state.TreatyDigest()}
	if d := state.Draft(out.Digest); d != nil && out.Digest != in.Held {
		out.Treaty, out.Choices = string(d.Text), choicesOf(d.Treaty)
	}
	return out, nil
}

// Treaties is every treaty text that a network holds, by version.
type Treaties struct {
	InForce    string           `json:"in_force" doc:"The digest of the treaty in force. Empty before there is one."`
	Treaties   []TreatyStanding `json:"treaties"`
	Admissions []Admission      `json:"admissions,omitempty"`
}

// An Admission says where one newcomer's request stands.
type Admission struct {
	Network  string   `json:"network"`
	RootKey  string   `json:"root_key"`
	Status   string   `json:"status" enum:"waiting,in force,ended"`
	Signed   []string `json:"signed,omitempty" doc:"The registrars that have signed."`
	Partial  bool     `json:"partial,omitempty" doc:"All its facts are partial: it has yet to catch up, or is paused."`
	PausedBy []string `json:"paused_by,omitempty"`
}

// A TreatyStanding says where one treaty text stands.
type TreatyStanding struct {
	Digest   string            `json:"digest" doc:"Pass it as treaty to read a fact under this text."`
	Version  int               `json:"version"`
	Status   string            `json:"status"`
	Signed   []string          `json:"signed,omitempty"`
	Unsigned []string          `json:"unsigned,omitempty"`
	Refusals map[string]string `json:"refusals,omitempty" doc:"The reason of each network that refused."`
}

func (s *Server) treaties(context.Context, *struct{}) (Treaties, error) {
	state := s.Board.State()
	out := Treaties{InForce: state.TreatyDigest(), Treaties: []TreatyStanding{}}
	for _, d := range state.Drafts() {
		out.Treaties = append(out.Treaties, TreatyStanding{d.Digest, d.Treaty.Version, d.Status, d.Signed, d.Unsigned, d.Refusals})
	}
	for _, a := range state.Applications() {
		shown := Admission{Network: a.Anchor.Network, RootKey: a.Anchor.String(), Status: a.Status, Signed: a.Signed}
		if a.Status == metadata.InForce {
			shown.Partial, shown.PausedBy = metadata.AdmissionsOf(state).Behind(shown.Network)
		}
		out.Admissions = append(out.Admissions, shown)
	}
	return out, nil
}

// Terms is a treaty's text, and what a display needs of it. A class is an index into Classes.
type Terms struct {
	Digest   string             `json:"digest"`
	Version  int                `json:"version"`
	Text     string             `json:"text"`
	Urgent   []string           `json:"urgent,omitempty" doc:"The kinds of thing that cross first."`
	Classes  []Class            `json:"classes" doc:"Lowest first."`
	Levels   map[string][]Level `json:"levels" doc:"Each member's levels, lowest first."`
	Mandates []Mandate          `json:"mandates,omitempty"`
	Default  Scale              `json:"default"`
	Scales   map[string][]Scale `json:"scales" doc:"By attribute."`
}

// A Class is a degree of trust that all members share.
type Class struct {
	Name   string `json:"name"`
	Weight int64  `json:"weight"`
}

// A Level is one of a member's own authority levels.
type Level struct {
	Name  string `json:"name"`
	Class int    `json:"class"`
}

// A Mandate says who may rule on some kinds of thing.
type Mandate struct {
	Kinds    []string `json:"kinds,omitempty" doc:"None means all that no other mandate lists."`
	By       []string `json:"by"`
	Together bool     `json:"together" doc:"Every network in by must rule alike."`
	Class    int      `json:"class" doc:"The least class that may rule."`
}

// A Scale says which values of an attribute mean danger, and which mean none.
type Scale struct {
	Kinds         []string       `json:"kinds,omitempty" doc:"None means all that no other scale of the attribute lists."`
	Hazards       []record.Value `json:"hazards,omitempty"`
	Clear         []record.Value `json:"clear,omitempty"`
	HazardAt      *record.Value  `json:"hazard_at,omitempty"`
	LowIsCautious bool           `json:"low_is_cautious"`
}

func scaleOf(r *treaty.Rule) Scale {
	return Scale{r.Kinds, r.Hazards, r.Clear, r.HazardAt, r.LowIsCautious}
}

type termsQuery struct {
	Digest string `query:"digest" doc:"The default is the treaty in force."`
}

func (s *Server) terms(_ context.Context, in *termsQuery) (Terms, error) {
	state := s.Board.State()
	if in.Digest == "" {
		in.Digest = state.TreatyDigest()
	}
	d := state.Draft(in.Digest)
	if d == nil {
		return Terms{}, problem(http.StatusNotFound, "digest: this network holds no such treaty")
	}
	t := d.Treaty
	out := Terms{
		Digest: d.Digest, Version: t.Version, Text: string(d.Text), Urgent: t.UrgentKinds,
		Levels: map[string][]Level{}, Default: scaleOf(&t.Default), Scales: map[string][]Scale{},
	}
	for _, c := range t.Classes {
		out.Classes = append(out.Classes, Class(c))
	}
	for _, m := range t.Members {
		for _, l := range m.Levels {
			out.Levels[m.Name] = append(out.Levels[m.Name], Level(l))
		}
	}
	for _, m := range t.Mandates {
		out.Mandates = append(out.Mandates, Mandate(m))
	}
	for attribute, rules := range t.Rules {
		for i := range rules {
			out.Scales[attribute] = append(out.Scales[attribute], scaleOf(&rules[i]))
		}
	}
	return out, nil
}
