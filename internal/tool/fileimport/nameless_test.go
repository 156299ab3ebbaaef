package fileimport_test

import "testing"

func TestARowWithAWrongIDLetsNoOlderOneLiftAWarning(t *testing.T) {
	t.Parallel()
	newRoom(t).tell(t, map[string]func(feed){
		"it may be any thing's": func(f feed) {
			f = f.bridges().with(timedRows...)
			for row, want := range map[string]string{
				",closed,," + ago(20):      "closed",
				"7.0,closed,," + ago(20):   "closed",
				"#REF!,closed,," + ago(20): "closed",
				"7.0,closed,,soon":         "closed",
				"7.0,closed,," + ago(40):   "open",
				"7.0,open,," + ago(20):     "open",
			} {
				f = f.elsewhere()
				f.load(f.day, monday, "A,closed,,"+monday)
				f.load(f.day, ago(10), "A,open,,"+ago(30), row)
				if shown := f.status().Value.String(); shown != want {
					f.Errorf("beside %q it is %s", row, shown)
				}
			}
		},
		"nor end a crew's closure": func(f feed) {
			f = f.bridges().with(timedRows...)
			f.saw(f.night, "closed", 60)
			f.load(f.day, ago(10), "A,open,,"+ago(30), ",closed,,"+ago(20))
			f.isNotOpen()
		},
		"nor in a file with no times": func(f feed) {
			f = f.bridges()
			f.saw(f.night, "closed", 60)
			f.load(f.day, ago(10), "A,open", ",closed")
			f.isNotOpen()
		},
		"the rest is still reported": func(f feed) {
			f.load(f.day, monday, "A,closed", ",closed")
			f.shows("A,closed,-")
			f = f.elsewhere()
			f.load(f.day, monday, "A,open", ",open")
			f.shows("A,open,-")
		},
	})
}
