package node

import "testing"

func FuzzVersionsSurviveAMark(f *testing.F) {
	f.Add(5, 5, "")
	f.Add(5, 6, "rehearses=a,b")
	f.Fuzz(func(t *testing.T, inForce, newest int, rehearsal string) {
		cutVersions(markVersions + rehearsal)
		v := versions{inForce, newest}
		if got, rest := cutVersions(v.mark() + markStands + rehearsal); got != v || rest != markStands+rehearsal {
			t.Errorf("%v comes back as %v and %q", v, got, rest)
		}
	})
}
