package client

import (
	"context"
	"io"
	"time"
)

// IncidentRecord copies to w the signed record of a period, which is a ZIP file with each report in Parquet.
// It takes WithHomeOnly, Stale, and the parameters area and part.
func (c *Client) IncidentRecord(ctx context.Context, w io.Writer, from, to time.Time, options ...ReadOption) error {
	period := []ReadOption{Param("from", from.Format(time.RFC3339Nano)), Param("to", to.Format(time.RFC3339Nano))}
	_, err := c.download(ctx, w, "/v1/record", query(options, period...), func(io.Reader) error { return nil })
	return err
}
