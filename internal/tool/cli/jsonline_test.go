package cli

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
)

func TestBadJSONLinesAreExplained(t *testing.T) {
	for line, want := range map[string]string{
		`[1]`:                                  "one JSON object",
		`null`:                                 "one JSON object",
		`{"value":1} {}`:                       "more follows",
		`{"lane":"1"}`:                         `"lane" cannot be a JSON string`,
		`{"headers":7}`:                        `"headers" cannot be a JSON number`,
		`{"timestamp":"2027-01-04 09:00"}`:     "as in 2027-01-04T09:00:00Z",
		`{"timestamp":"9999-12-31T00:00:00Z"}`: "1678 and 2262",
		`{"key":"a","key_base64":"YQ=="}`:      "not both",
		"{\"value\":\"Zo\xeb\"}":               "must be UTF-8",
	} {
		if err := parseEventLine([]byte(line), &tallylog.Event{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", line, err, want)
		}
	}
}

func FuzzProduceReadsWhatConsumePrints(f *testing.F) {
	f.Add([]byte("key"), []byte{}, []byte{0xff})
	f.Add([]byte("\xc3"), []byte("<\u2028\n\"\x00"), []byte("null"))
	f.Fuzz(func(t *testing.T, key, value, header []byte) {
		record := tallylog.Record{Key: key, Value: value, Headers: []tallylog.Header{{Name: "h", Value: header}, {Name: "none"}}, Timestamp: time.Unix(1, 0)}
		var text strings.Builder
		var got tallylog.Event
		err := newEncoder(&text).Encode(newRecordLine(&record, nil))
		if err == nil {
			err = parseEventLine([]byte(strings.TrimSpace(text.String())), &got)
		}
		if err != nil || !reflect.DeepEqual(tallylog.Record{Key: got.Key, Value: got.Value, Headers: got.Headers, Timestamp: got.Timestamp.Local()}, record) {
			t.Errorf("%s became %+v, error %v", &text, got, err)
		}
	})
}

func TestALongBatchIsPrintedAsJSONInOrder(t *testing.T) {
	records := make([]tallylog.Record, 1000)
	var want bytes.Buffer
	for i := range records {
		records[i] = tallylog.Record{Offset: uint64(i), Value: []byte("pay")}
		if err := newEncoder(&want).Encode(newRecordLine(&records[i], nil)); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := topicLines(records, nil); err != nil || !bytes.Equal(got, want.Bytes()) {
		t.Errorf("got %d bytes, want %d: %v", len(got), want.Len(), err)
	}
}
