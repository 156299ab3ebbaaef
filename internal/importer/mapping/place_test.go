package mapping

import "testing"

func TestCentreOfABox(t *testing.T) {
	for box, want := range map[string][]byte{
		"-82, 27, -81, 28":        point(-81.5, 27.5),
		"100, 0, -100, 105, 1, 0": point(102.5, 0.5),
		"177, -20, -178, -16":     point(179.5, -18),
		"179, -20, -177, -16":     point(-179, -18),
		"-81, 27, -82, 28":        nil,
		"-82, 28, -81, 27":        nil,
		"-82, 27, -81":            nil,
	} {
		if got, err := centre(box); string(got) != string(want) || (err == nil) != (want != nil) {
			t.Errorf("%s: got %s, %v; want %s", box, got, err, want)
		}
	}
}
