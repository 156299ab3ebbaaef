package drill

import "testing"

func TestThreeNetworksLinkTheirOwnIDsDuringTheCut(t *testing.T) {
	t.Parallel()
	pass(t, options(t, "--networks a,b,c --stores 1 --gateways 1 --linked 1 --crosswalk cut"))
}

func TestAWrongCrosswalkIsUndone(t *testing.T) {
	t.Parallel()
	if r := pass(t, options(t, "--stores 1 --gateways 1 --linked 0.5 --crosswalk undone --restart")); r.RestartListSeconds < r.RestartSeconds {
		t.Errorf("got %+v", r)
	}
}
