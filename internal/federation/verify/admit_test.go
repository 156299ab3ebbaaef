package verify_test

import (
	"errors"
	"slices"
	"testing"

	"example.org/entente/internal/federation/verify"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/testkit/member"
)

func TestOnlyTheFirstSignedHistoryIsStored(t *testing.T) {
	t.Parallel()
	for _, size := range []uint64{3, logstore.ManyRecords} {
		home, partner := member.Pair(t)
		admit := func(b block.Block) error {
			return home.Verifier.Admit("tessaly", rpc.Endpoint{Transport: member.Unreachable{}}, []block.Block{b}, func() {})
		}
		honest, forged := partner.Block(frontier.Bulk, frontier.Range{To: size}, "closed"), partner.Block(frontier.Bulk, frontier.Range{To: size}, "open")
		forged.Seal = new(*honest.Seal)
		if err := admit(forged); !errors.Is(err, verify.ErrBadBlock) || len(home.Held()) > 0 {
			t.Errorf("a forged block of %d gets %v, and leaves %v", size, err, home.Held())
		}
		if err := admit(honest); err != nil {
			t.Fatal(err)
		}
		err := admit(partner.Block(frontier.Bulk, frontier.Range{To: 2 * size}, "open"))
		if !errors.Is(err, verify.ErrBadBlock) || !home.Verifier.Forked(honest.Span.Log) || !slices.Equal(home.Held(), []frontier.Span{honest.Span}) {
			t.Errorf("a second history of %d gets %v, and leaves %v", size, err, home.Held())
		}
	}
}
