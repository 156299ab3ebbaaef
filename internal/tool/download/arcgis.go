package download

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"time"

	"github.com/tidwall/gjson"
)

// layerPath matches the address of an ArcGIS layer, or of a query on it.
var layerPath = regexp.MustCompile(`(?i)^(.*/(?:Feature|Map)Server/\d+)(/query)?/?$`)

const mostPages = 10_000

const changed = "it changed between two of its pages, so a row may have been missed"

// A description is what a layer says of itself.
type description struct {
	edited time.Time // when its data last was
	ids    string    // the field
	page   int       // the most rows in one answer
}

// Whole is Get, and also follows ArcGIS's pages. A row that is deleted meanwhile would shift another out of sight,
// so the list lacks rows unless the layer is the same afterwards: by its date of editing, or else by a second reading.
func (f Fetcher) Whole(ctx context.Context, address string) (List, error) {
	if err := f.Check(address); err != nil {
		return List{}, err
	}
	query, _ := url.Parse(address) // it was checked
	var about description
	layer := layerPath.FindStringSubmatch(query.Path)
	if layer != nil {
		asked, err := parameters(query)
		if err != nil {
			return List{}, err
		}
		about = f.describe(ctx, *query, layer[1])
		for name, usual := range map[string]string{"where": "1=1", "outFields": "*", "f": "json", "outSR": "4326", "orderByFields": about.ids} {
			if !asked.Has(name) && usual != "" {
				asked.Set(name, usual)
			}
		}
		query.Path, query.RawPath, query.RawQuery = layer[1]+"/query", "", asked.Encode()
	}
	began := time.Now()
	list, paged, err := f.pages(ctx, *query, about.page)
	if err != nil {
		return List{}, err
	}
	if paged && list.partial == "" && !about.edited.IsZero() {
		if !f.describe(ctx, *query, layer[1]).edited.Equal(about.edited) {
			list.partial = changed
		}
	} else if paged && list.partial == "" {
		if again, _, err := f.pages(ctx, *query, about.page); err != nil || again.partial != "" || !bytes.Equal(rowsOf(again.Body), rowsOf(list.Body)) {
			list.partial = changed
		}
	}
	list.counted = layer != nil || paged
	kept := time.Now().Add(-list.Age)
	if list.Age == 0 || !about.edited.IsZero() && kept.After(about.edited) {
		list.Published = cmp.Or(about.edited, list.Published)
		return list, nil
	}
	// A layer's addresses are new, so only an Age from before the call shows a cache. Each of two roundings may add a second.
	if paged && (layer == nil || list.stated > time.Since(began)+2*time.Second) {
		list.partial = cmp.Or(list.partial, "a cache has kept some of its pages, so they may not fit together")
	}
	if !about.edited.IsZero() && (list.Published.IsZero() || kept.Before(list.Published)) { // rows from before the edit must not take its date
		list.Published = kept
	}
	return list, nil
}

// parameters refuses a query of which url.URL.Query would drop a part, such as a filter.
func parameters(address *url.URL) (url.Values, error) {
	asked, err := url.ParseQuery(address.RawQuery)
	if err != nil {
		return nil, errors.New("its address has a % or ; that is not escaped: write those as %25 and %3B")
	}
	return asked, nil
}

// ask makes a call. One to a layer has an address that no cache has seen, as a CDN ignores a request for a fresh copy.
func (f Fetcher) ask(ctx context.Context, address url.URL, asked url.Values) (List, error) {
	if layerPath.MatchString(address.Path) {
		asked.Set("_ts", rand.Text())
	}
	address.RawQuery = asked.Encode()
	return f.Get(ctx, address.String())
}

// describe leaves zero what the layer does not say.
func (f Fetcher) describe(ctx context.Context, layer url.URL, path string) (about description) {
	asked := url.Values{"f": {"json"}}
	if token := layer.Query().Get("token"); token != "" {
		asked.Set("token", token)
	}
	layer.Path, layer.RawPath = path, ""
	answer, _ := f.ask(ctx, layer, asked) // the query will meet the same trouble
	info := gjson.ParseBytes(answer.Body)
	if ms := cmp.Or(info.Get("editingInfo.dataLastEditDate").Int(), info.Get("editingInfo.lastEditDate").Int()); ms > 0 {
		about.edited = time.UnixMilli(ms)
	}
	about.ids, about.page = cmp.Or(info.Get("objectIdField").Str, info.Get(`fields.#(type=="esriFieldTypeOID").name`).Str), int(info.Get("maxRecordCount").Int())
	return about
}

func rowsOf(body []byte) []byte { return []byte(gjson.GetBytes(body, "features").Raw) }

func hasMore(page gjson.Result) bool {
	return page.Get("exceededTransferLimit").Bool() || page.Get("properties.exceededTransferLimit").Bool()
}

// pageOf returns an answer as JSON, if it is, or the error that it tells of.
func pageOf(answer List) (page gjson.Result, _ error) {
	if text := bytes.TrimPrefix(answer.Body, []byte("\ufeff")); gjson.ValidBytes(text) {
		page = gjson.ParseBytes(text)
	}
	if page.Get("error.code").Exists() && len(page.Get("features").Array()) == 0 {
		return page, fmt.Errorf("the publisher answered with the error %.20s, %.200q", page.Get("error.code"), page.Get("error.message"))
	}
	return page, nil
}

// pages returns the rows of all the pages that it could read, in the envelope of the first. A page of the layer has up to size rows, if that is known.
func (f Fetcher) pages(ctx context.Context, query url.URL, size int) (first List, paged bool, err error) {
	if layerPath.MatchString(query.Path) {
		first, err = f.ask(ctx, query, query.Query())
	} else {
		first, err = f.Get(ctx, query.String())
	}
	if err != nil {
		return first, false, err
	}
	page, err := pageOf(first)
	if err != nil || !hasMore(page) {
		return first, false, err
	} else if !page.Get("features").IsArray() {
		return first, false, errors.New("its page 1 has no list of features")
	}
	rows, err := f.follow(ctx, query, size, &first, page)
	if first.Body = joined(first.Body, rows); err != nil {
		first.partial = fmt.Sprintf("only %d of its rows could be read: %v", len(rows), err)
	}
	return first, true, ctx.Err()
}

// follow returns the rows of a first page and of those after it, as far as it gets.
// A spatial filter is applied to each page after it has been cut, so that such a page may be short, or empty, though more follow.
func (f Fetcher) follow(ctx context.Context, query url.URL, size int, first *List, page gjson.Result) (rows [][]byte, _ error) {
	asked, wrong := parameters(&query)
	offset, _ := strconv.Atoi(asked.Get("resultOffset")) // it is seldom given
	if n, _ := strconv.Atoi(asked.Get("resultRecordCount")); n > 0 && n < size {
		size = n
	}
	filtered, read, previous := size > 0 && asked.Get("geometry") != "", int64(len(first.Body)), ""
	for count := 1; ; count++ {
		features := page.Get("features")
		some := features.Array()
		switch {
		case !features.IsArray() || len(some) == 0 && hasMore(page) && !filtered:
			return rows, fmt.Errorf("its page %d has no list of features", count)
		case len(some) > 0 && features.Raw == previous:
			return rows, errors.New("it has more rows than one answer holds, and gives the same page for any resultOffset")
		}
		for _, row := range some {
			rows = append(rows, []byte(row.Raw))
		}
		switch previous = features.Raw; {
		case !hasMore(page) && filtered:
			return rows, f.checkCount(ctx, query, len(rows))
		case !hasMore(page):
			return rows, nil
		case wrong != nil:
			return rows, wrong
		case count == mostPages:
			return rows, fmt.Errorf("it has over %d pages", mostPages)
		case filtered:
			offset += size
			asked.Set("resultRecordCount", strconv.Itoa(size))
		default:
			offset += len(some)
		}
		asked.Set("resultOffset", strconv.Itoa(offset))
		answer, err := f.ask(ctx, query, asked)
		if err == nil {
			page, err = pageOf(answer)
		}
		if read += int64(len(answer.Body)); err != nil {
			return rows, err
		} else if read > f.MaxBytes {
			return rows, f.tooLarge()
		}
		first.Age, first.stated = max(first.Age, answer.Age), max(first.stated, answer.stated)
	}
}

// checkCount finds a page that was short because it was too large, which looks like one that a filter has thinned.
func (f Fetcher) checkCount(ctx context.Context, query url.URL, rows int) error {
	asked := query.Query()
	asked.Del("orderByFields")
	asked.Del("resultRecordCount")
	asked.Set("returnCountOnly", "true")
	asked.Set("f", "json")
	answer, err := f.ask(ctx, query, asked)
	if count := gjson.GetBytes(answer.Body, "count"); err == nil && (!count.Exists() || count.Int() > int64(rows)) {
		return fmt.Errorf("the layer counts %.20q", count.Raw)
	}
	return err
}

// joined gives a page other rows, and takes away its mark of more to come.
func joined(page []byte, rows [][]byte) []byte {
	var members func(gjson.Result) []byte
	members = func(object gjson.Result) (text []byte) {
		for key, value := range object.ForEach {
			if key.Str == "properties" && value.IsObject() {
				text = fmt.Appendf(text, "%s:{%s},", key.Raw, bytes.TrimSuffix(members(value), []byte(",")))
			} else if key.Str != "features" && key.Str != "exceededTransferLimit" {
				text = fmt.Appendf(text, "%s:%s,", key.Raw, value.Raw)
			}
		}
		return text
	}
	return fmt.Appendf(nil, `{%s"features":[%s]}`, members(gjson.ParseBytes(bytes.TrimPrefix(page, []byte("\ufeff")))), bytes.Join(rows, []byte(",")))
}
