package store

import "context"

// Mirrors keeps the rows of things that are judged with ids of other partitions.
type Mirrors interface {
	// CatchUp has some shards show those rows, as of a cut that a reader passed to Mirroring.
	CatchUp(ctx context.Context, shards []Shard, cut []byte) error
}

type cutKey struct{}

// Mirroring returns a context whose queries run only once their replicas' Mirrors have caught up with a cut. For nil they do not.
func Mirroring(ctx context.Context, cut []byte) context.Context {
	return context.WithValue(ctx, cutKey{}, cut)
}

func cutOf(ctx context.Context) []byte {
	cut, _ := ctx.Value(cutKey{}).([]byte)
	return cut
}

// runMirrored is q.Run, once the shards' mirrors have caught up with a cut, if there is one.
func (q Query[Req, Resp]) runMirrored(ctx context.Context, mirrors Mirrors, cut []byte, shards []Shard, req Req) (none Resp, _ error) {
	if cut != nil {
		if err := mirrors.CatchUp(ctx, shards, cut); err != nil {
			return none, err
		}
	}
	return q.Run(Mirroring(ctx, nil), shards, req)
}
