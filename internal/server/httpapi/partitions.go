package httpapi

import (
	"context"

	"example.org/entente/internal/format/apitypes"
)

func (s *Server) partitions(context.Context, *struct{}) (apitypes.Partitions, error) {
	out := apitypes.Partitions{URLs: []string{}, Replicas: [][]int{}}
	m := s.Board.State().Map(s.Identity.Network)
	if m == nil {
		return out, nil
	}
	places := map[string]int{}
	for i, node := range m.Stores {
		out.URLs, places[node.Name] = append(out.URLs, node.URL), i
	}
	out.Replicas = make([][]int, len(m.Partitions))
	for p, names := range m.Partitions {
		for _, name := range names {
			out.Replicas[p] = append(out.Replicas[p], places[name])
		}
	}
	return out, nil
}
