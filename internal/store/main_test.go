package store_test

import (
	"os"
	"testing"

	"example.org/entente/internal/testkit/ownprocess"
)

func TestMain(m *testing.M) {
	ownprocess.GiveWay()
	os.Exit(ownprocess.RunInShards(m))
}
