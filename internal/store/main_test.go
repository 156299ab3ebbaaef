package store_test

import (
	"testing"

	"entente/internal/testkit/ownprocess"
)

func TestMain(m *testing.M) {
	ownprocess.GiveWay()
	m.Run()
}
