package download

import (
	"bytes"
	"cmp"
	"context"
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

var errChanged = errors.New("it changed between two of its pages, so a row may have been missed")

// Whole is Get, and also follows ArcGIS's pages. A row that is deleted meanwhile would shift another out of sight,
// so the layer must be the same afterwards: by its date of editing, or else by a second reading.
func (f Fetcher) Whole(ctx context.Context, address string) (List, error) {
	if err := f.Check(address); err != nil {
		return List{}, err
	}
	query, _ := url.Parse(address) // it was checked
	var edited time.Time
	layer := layerPath.FindStringSubmatch(query.Path)
	if layer != nil {
		var ids string
		edited, ids = f.describe(ctx, *query, layer[1])
		asked := query.Query()
		for name, usual := range map[string]string{"where": "1=1", "outFields": "*", "f": "json", "outSR": "4326", "orderByFields": ids} {
			if !asked.Has(name) && usual != "" {
				asked.Set(name, usual)
			}
		}
		query.Path, query.RawPath, query.RawQuery = layer[1]+"/query", "", asked.Encode()
	}
	list, pages, err := f.pages(ctx, *query)
	if err == nil && pages > 1 && !edited.IsZero() {
		if since, _ := f.describe(ctx, *query, layer[1]); !since.Equal(edited) {
			err = errChanged
		}
	} else if err == nil && pages > 1 {
		var again List
		if again, _, err = f.pages(ctx, *query); err == nil && !bytes.Equal(rowsOf(again.Body), rowsOf(list.Body)) {
			err = errChanged
		}
	}
	if err != nil {
		return List{}, err
	}
	list.Published = cmp.Or(edited, list.Published)
	return list, nil
}

// describe returns when a layer's data was last edited, and the field of its ids, as far as it says.
func (f Fetcher) describe(ctx context.Context, layer url.URL, path string) (edited time.Time, ids string) {
	asked := url.Values{"f": {"json"}}
	if token := layer.Query().Get("token"); token != "" {
		asked.Set("token", token)
	}
	layer.Path, layer.RawPath, layer.RawQuery = path, "", asked.Encode()
	answer, _ := f.Get(ctx, layer.String()) // the query will meet the same trouble
	info := gjson.ParseBytes(answer.Body)
	if ms := cmp.Or(info.Get("editingInfo.dataLastEditDate").Int(), info.Get("editingInfo.lastEditDate").Int()); ms > 0 {
		edited = time.UnixMilli(ms)
	}
	return edited, cmp.Or(info.Get("objectIdField").Str, info.Get(`fields.#(type=="esriFieldTypeOID").name`).Str)
}

func rowsOf(body []byte) []byte { return []byte(gjson.GetBytes(body, "features").Raw) }

func hasMore(page gjson.Result) bool {
	return page.Get("exceededTransferLimit").Bool() || page.Get("properties.exceededTransferLimit").Bool()
}

// pages returns the rows of all the pages, in the envelope of the first.
func (f Fetcher) pages(ctx context.Context, query url.URL) (none List, count int, _ error) {
	var first List
	var rows [][]byte
	var size int64
	var previous string
	for asked := query.Query(); ; query.RawQuery = asked.Encode() {
		answer, err := f.Get(ctx, query.String())
		if err != nil {
			return none, 0, err
		}
		var page gjson.Result
		if text := bytes.TrimPrefix(answer.Body, []byte("\ufeff")); gjson.ValidBytes(text) {
			page = gjson.ParseBytes(text)
		}
		features := page.Get("features")
		if count++; page.Get("error.code").Exists() && !features.Exists() {
			return none, 0, fmt.Errorf("the publisher answered with the error %.20s, %.200q", page.Get("error.code"), page.Get("error.message"))
		} else if count == 1 && !hasMore(page) {
			return answer, count, nil
		} else if count == 1 {
			first = answer
		}
		some := features.Array()
		switch size += int64(len(answer.Body)); {
		case size > f.MaxBytes:
			return none, 0, f.tooLarge()
		case !features.IsArray() || len(some) == 0 && hasMore(page):
			return none, 0, fmt.Errorf("its page %d has no list of features", count)
		case features.Raw == previous:
			return none, 0, errors.New("it has more rows than one answer holds, and gives the same page for any resultOffset")
		}
		for _, row := range some {
			rows = append(rows, []byte(row.Raw))
		}
		if previous = features.Raw; !hasMore(page) {
			first.Body = joined(first.Body, rows)
			return first, count, nil
		}
		asked.Set("resultOffset", strconv.Itoa(len(rows)))
	}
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
