package knownissue

import "testing"

type spy struct {
	testing.TB
	failed bool
}

func (s *spy) Errorf(string, ...any) { s.failed = true }

func TestAMarkFailsOnlyOnceItsBugIsMended(t *testing.T) {
	for _, wrong := range []bool{true, false} {
		s := &spy{TB: t}
		if Shows(s, "example", wrong, "nothing"); s.failed == wrong {
			t.Errorf("with wrong = %v, failed = %v", wrong, s.failed)
		}
		s = &spy{TB: t}
		if Limit(s, "example", wrong, "nothing"); s.failed == wrong {
			t.Errorf("for a limit with wrong = %v, failed = %v", wrong, s.failed)
		}
	}
}
