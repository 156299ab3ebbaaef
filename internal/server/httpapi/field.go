package httpapi

import (
	"context"
	"maps"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// What a form for reporting needs: things to choose from, and values.

type placesQuery struct {
	Text  string    `query:"text" doc:"Each of these words occurs in the thing's id or name."`
	Near  []float64 `query:"near" doc:"Longitude and latitude. The nearest things come first."`
	Limit int       `query:"limit" default:"100" minimum:"1" maximum:"10000"`
}

func (s *Server) places(ctx context.Context, in *placesQuery) (answer.Places, error) {
	return s.reader.Places(ctx, in.Text, in.Near, in.Limit)
}

// choicesOf returns those of each attribute that a treaty names, and of the status of any other kind of thing.
func choicesOf(t *treaty.Treaty) (all []apitypes.Choices) {
	for _, attribute := range slices.Sorted(maps.Keys(t.Rules)) {
		for i := range t.Rules[attribute] {
			all = append(all, choicesUnder(attribute, &t.Rules[attribute][i]))
		}
	}
	if status, _ := t.SpellAttribute("status"); t.Rule("", status) == &t.Default {
		all = append(all, choicesUnder(status, &t.Default))
	}
	return all
}

func choicesUnder(attribute string, r *treaty.Rule) apitypes.Choices {
	c := apitypes.Choices{Attribute: attribute, Kinds: r.Kinds, Number: r.Numeric, Unit: r.Unit, Min: r.Min, Max: r.Max}
	values := slices.Concat(r.Hazards, r.Values, r.Clear)
	switch {
	case r.Numeric || r.Type == treaty.TypeTime:
		return c
	case r.Type == treaty.TypeBoolean:
		values = []record.Value{record.BoolValue(true), record.BoolValue(false)}
	}
	for _, v := range values {
		sense := "other"
		if r.Sense(v) == treaty.Hazard {
			sense = "hazard"
		} else if r.Graded() && r.AllClear(v) {
			sense = "clear"
		}
		c.Values = append(c.Values, apitypes.Choice{Value: v, Sense: sense})
	}
	return c
}
