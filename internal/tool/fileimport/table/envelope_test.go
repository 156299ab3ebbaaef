package table

import (
	"testing"

	"github.com/tidwall/gjson"
)

func TestAnEnvelopeShowsThatThereAreOtherPages(t *testing.T) {
	const rows = 20
	for envelope, want := range map[string]bool{
		`{"@iot.nextLink": "p2"}`: true, `{"totalRecordCount": 30}`: true, `{"recordsTotal": "30"}`: true, `{"resultCount": 30}`: true,
		`{"nextStartIndex": 20}`: true, `{"meta": {"record_count": 30}}`: true, `{"hits": {"total": {"value": 30}}}`: true,
		`{"pageInfo": {"hasNextPage": true}}`: true, `{"done": false}`: true, `{"limit": 20}`: true, `{"startIndex": 21}`: true,
		`{"links": [{"rel": "next", "href": "p2"}]}`: true, `{"incomplete_results": true}`: true,
		`{"total_work_zones": 30}`: true, `{"next_page_start_time": "10:15"}`: true, `{"has_more_updates": true}`: true,
		`{"LastEvaluatedKey": {"id": "B"}}`: true, `{"timed_out": true}`: true,

		`{"timed_out": false, "timeZoneOffset": 2, "page_updated": 20270102}`:                            false,
		`{"@iot.count": 20, "next": null, "hasMore": false, "offset": 0, "page": 1, "done": true}`:       false,
		`{"county": 48, "country": 840, "totalCustomers": 5000, "next_update": "10:15", "utcOffset": 2}`: false,
		`{"maxRecordCount": 2000, "limit": 100, "start": 1777593600}`:                                    false,
	} {
		if mark := pageMark(gjson.Parse(envelope), rows, 0); (mark != "") != want {
			t.Errorf("%s gave the mark %q", envelope, mark)
		}
	}
}
