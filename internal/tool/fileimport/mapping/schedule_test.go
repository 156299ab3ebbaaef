package mapping

import "testing"

func FuzzException(f *testing.F) {
	for _, text := range []string{"2027-01-31", "2027-01-31 09:00-17:00", "2027-12-31 22:00-05:00 06:00-24:00", "2027-01-31 9-17"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		times, err := hoursOf(text)
		if len(times)%2 != 0 || err != nil && times != nil {
			t.Fatalf("it gives %v, %v", times, err)
		}
		for i := 0; i < len(times); i += 2 {
			if start, end := times[i].Text, times[i+1].Text; start[:10] != text[:10] || len(end) == len(start) && end <= start {
				t.Errorf("it has the interval %s/%s", start, end)
			}
		}
	})
}
