package fetch

import (
	"context"
	"fmt"
	"time"

	"example.org/entente/internal/federation/tables"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// CallMakeTable asks one of a partner's stores for a table of the sources in some of
// its spans. The answer is a TableNews every heartbeat, zero until the table is made.
// A caller whose link broke asks again, and finds the work under way or done.
const CallMakeTable rpc.Stream[TableRequest] = "store/make-table"

// A TableRequest is what CallMakeTable asks for.
type TableRequest struct {
	Spans  []frontier.Span
	Memory int // the most that the caller can give the table
}

// TableNews says how the making of a table has ended.
type TableNews struct {
	Name     tables.Name
	PaysFrom int    // the fewest records that have to cross with it
	Declined string `cbor:",omitempty"`
}

// These bound the making of a table.
const (
	MostTableSpans = 1 << 14
	LongestMaking  = 2 * time.Minute
)

// MakeTable has a partner's store make a table, and waits for it.
func MakeTable(ctx context.Context, to rpc.Endpoint, req TableRequest) (news TableNews, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 2*LongestMaking)
	defer cancel()
	ctx, watchdog := host.NewWatchdog(ctx, Stall)
	defer watchdog.Stop()
	stream, err := CallMakeTable.Open(ctx, to, req)
	if err != nil {
		return news, err
	}
	defer stream.Close()
	for err == nil && news == (TableNews{}) {
		err = rpc.Receive(watchdog.Watch(stream), &news)
	}
	if news.Declined != "" {
		err = fmt.Errorf("%w: %.200q", rpc.ErrRefused, news.Declined)
	}
	return news, err
}
