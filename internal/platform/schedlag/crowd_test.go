package schedlag

import "testing"

func TestOnlyAQueueThatLastsIsACrowd(t *testing.T) {
	defer crowds.Store(0)
	for i, look := range "..x....x......x.x.x.....x......" {
		noteCrowd(look == 'x')
		if want := i == 16 || i >= 18 && i < 26; Crowded() != want {
			t.Errorf("after look %d, crowded is %t", i, !want)
		}
	}
}
