package search

import "testing"

func TestWordsAreFoundHoweverTheyAreTyped(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		typed, text string
		want        bool
	}{
		{" bridge 1009 ", "bridge/1009", true},
		{"freeway anacostia", "ANACOSTIA FREEWAY", true},
		{"bridge 1008", "bridge/1009", false},
		{"tromso", "Tromsøbrua", true},
		{"GROSSE strasse", "Große Straße", true},
		{"ecole", "E\u0301cole", true},
		{"École", "ECOLE", true},
		{"st mary's", "St Mary’s", true},
		{"I-95", "I–95", true},
		{"istanbul", "İSTANBUL", true},
		{"第1\u3000小学校", "第１小学校", true},
		{"ｾﾝﾀｰ", "市民センター", true},
		{"\xff", "plain", false},
	} {
		if q := New(c.typed); (q.Lacking(c.text, q.All()) == 0) != c.want {
			t.Errorf("%q in %q: want %t", c.typed, c.text, c.want)
		}
	}
}
