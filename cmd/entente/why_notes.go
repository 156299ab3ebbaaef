package main

import (
	"context"
	"fmt"
	"maps"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/tool/terminal"
)

// notes are those of some inputs, by id. A ruling's is its reason.
type notes map[string]string

func readNotes(ctx context.Context, reader *client.Client, facts []answer.Verdict, options ...client.ReadOption) (notes, error) {
	all := notes{}
	for _, v := range facts {
		some, err := reader.Notes(ctx, v.Thing, v.Attribute, v.Inputs, options...)
		if err != nil {
			return all, fmt.Errorf("read the inputs' notes: %w", err)
		}
		maps.Copy(all, some)
	}
	return all, nil
}

// print follows a fact's table of inputs, and goes by its numbers.
func (all notes) print(t terminal.Table, v *answer.Verdict) {
	for i, in := range v.Inputs {
		if note := all[in.ID.String()]; note != "" && in.Ruling != nil {
			t.Row(fmt.Sprintf("  #%d gives the reason: %s", i+1, note))
		} else if note != "" {
			t.Row(fmt.Sprintf("  #%d notes: %s", i+1, note))
		}
		if in.Role == verdict.RolePending.String() {
			t.Row(fmt.Sprintf("  #%d: %s has ruled %s, which is not yet in force.", i+1, in.Network, saidText(&in)))
		}
	}
}
