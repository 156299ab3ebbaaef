package httpapi

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// Clocks say how late it is, at least, on the timelines of some eras.
type Clocks struct {
	AtLeast map[string]time.Time `json:"at_least" doc:"For each era asked about, the least that its clock can now read. One that no crossing relates to the present is left out."`
}

type clocksQuery struct {
	Eras []string `query:"eras" required:"true" maxItems:"100" doc:"Each as network:era."`
}

// clocks lets a reader give a report of an earlier era its least age, even across a gap of unknown length.
func (s *Server) clocks(_ context.Context, in *clocksQuery) (Clocks, error) {
	out, order := Clocks{AtLeast: map[string]time.Time{}}, s.Keeper.Order()
	now, timed := s.Keeper.Floor()
	for _, name := range in.Eras {
		network, number, _ := strings.Cut(name, ":")
		era, err := strconv.ParseUint(number, 10, 64)
		if err != nil {
			return out, problem(http.StatusBadRequest, "eras: %.60q is not network:era", name)
		}
		then := timeline.EraKey{Network: network, Era: record.Era(era)}
		if ms, related := order.Floor(timeline.EraKey{Network: s.Identity.Network, Era: now.Era}, now.Earliest, then); timed && related {
			out.AtLeast[name] = then.Era.Label(time.Duration(ms) * time.Millisecond)
		}
	}
	return out, nil
}
