package run

import (
	"github.com/zeebo/xxh3"
)

// sectionPages is how many pages a section of an index has.
const sectionPages = 64

// An index finds a run's pages. A large store has millions, so a head keeps only where each
// section of its index lies and begins. Sections are read when they are needed, and cached as pages are.
type index struct {
	pages    int
	sections pages  // each with the first key of its first page, and its own extent
	starts   []int  // the offset of each one's first page
	only     *pages // in place of those, if there is but one section
}

// readIndex takes a reader of a head that lies at an offset.
func readIndex(in *Reader, headAt int) (x index) {
	n := in.Number()
	if n > uint64(in.end-in.at) {
		in.fail()
		return x
	}
	if x.pages = int(n); n <= sectionPages {
		x.only = readPages(in, x.pages, 0)
		return x
	}
	sections := newPagesBuilder((x.pages + sectionPages - 1) / sectionPages)
	for first, at := 0, 0; first < x.pages && in.cursor.err == nil; first += sectionPages {
		from, lead := in.at, *in
		x.starts = append(x.starts, at)
		for range min(sectionPages, x.pages-first) {
			at += skipPage(in)
		}
		p := sections.addKey(&lead)
		p.at, p.sum = headAt+from, xxh3.Hash(in.cursor.buffer[from:in.at])
	}
	x.sections = *sections.finish(headAt + in.at)
	return x
}

func (x *index) size() int {
	if x.only != nil {
		return x.only.size()
	}
	return x.sections.size() + 8*len(x.starts)
}

// sectionOf has the cursor's section be that of a page, which the run has, and returns the page's place in it. It reports whether it could.
func (c *Cursor) sectionOf(page int) (int, bool) {
	x, n := &c.head.index, page/sectionPages
	if x.only != nil {
		c.section = x.only
	} else if c.section == nil || c.sectionAt != n {
		section, err := cached(c.run, &c.run.dir.pages, sectionParts-n, func() (*pages, int, error) {
			in, err := c.run.reader(x.sections.extent(n))
			if err != nil {
				return nil, 0, err
			}
			in.cursor.head = c.head
			section := readPages(&in, min(sectionPages, x.pages-n*sectionPages), x.starts[n])
			return section, section.size(), in.cursor.err
		})
		if err != nil {
			c.fail(err)
			return 0, false
		}
		c.section, c.sectionAt = section, n
	}
	return page % sectionPages, true
}

// pageOf returns the last page that begins at or before a key, or the cursor's own if that is later, or else the first.
func (c *Cursor) pageOf(key Key) int {
	x, page := &c.head.index, max(0, c.page)
	if x.only == nil {
		page = max(page, (x.sections.after(page/sectionPages+1, key)-1)*sectionPages)
	}
	if page >= x.pages {
		return page
	}
	i, ok := c.sectionOf(page)
	if !ok {
		return page
	}
	return page - i + c.section.after(i+1, key) - 1
}
