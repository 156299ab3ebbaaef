package store_test

import (
	"testing"

	"example.org/entente/internal/testkit/ownprocess"
)

func TestMain(m *testing.M) {
	ownprocess.GiveWay()
	m.Run()
}
