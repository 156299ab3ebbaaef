package tomlfile_test

import (
	"errors"
	"testing"

	"example.org/entente/internal/model/tomlfile"
)

func TestEachMistakeIsGivenItsLine(t *testing.T) {
	t.Parallel()
	const sound = "# stores\n[[store]]\ncores = 4\n\n[[store]]\n"
	for rest, line := range map[string]int{"cores = 8": 0, "cores = 99": 6, "\ncores = 'many'": 7, "cores = 8\nkores = 8": 7, "cores = = 8": 6, "": 5} {
		cores, err := tomlfile.Read("list", []byte(sound+rest), 1000, func(top tomlfile.Setting) *int {
			sum := 0
			for _, store := range top.Table("store").Get("store").List(1, tomlfile.Unlimited) {
				sum += store.Table("cores").Get("cores").Whole(64)
			}
			return &sum
		})
		if mistake, found := errors.AsType[*tomlfile.Error](err); line == 0 && (err != nil || *cores != 12) || line > 0 && (!found || mistake.Line != line) {
			t.Errorf("%q gives %v, want a mistake on line %d", rest, err, line)
		}
	}
}
