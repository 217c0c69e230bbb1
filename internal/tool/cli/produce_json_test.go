package cli

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
)

func TestJSONThatCannotBeKeptExactlyIsRefused(t *testing.T) {
	for line, cause := range map[string]string{
		`{"value":"\ud800"}`:                   "surrogate",
		`{"headers":{"\udc00":"v"}}`:           "surrogate",
		`{"key":"a","key":"b"}`:                `"key" is given twice`,
		`{"key":"a","KEY":"b"}`:                "given twice",
		`{"headers":{"h":"1","h":"2"}}`:        `"h" is given twice`,
		`{"timestamp":"0001-01-01T00:00:00Z"}`: "1678",
		`{ }`:                                  "at least one field",
		`{"lane":1.5}`:                         "whole number",
		`{"headers":[{"title":"h"}]}`:          `unknown field "title"`,
		`{"value_base64":"?"}`:                 "base64",
	} {
		if err := parseEventLine([]byte(line), &tallylog.Event{}); err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "Go ") {
			t.Errorf("%s gave %v, want %q", line, err, cause)
		}
	}
}

// copyOf prints a record of a topic of 64 lanes as consume does, and reads it as produce does.
func copyOf(t *testing.T, record tallylog.Record) (copied tallylog.Event) {
	t.Helper()
	record.Timestamp = time.Unix(1, 2).UTC()
	r := &consumption{app: &app{json: true}, ranges: make([]tallylog.LaneRange, 64)}
	text, err := r.format([]tallylog.Record{record}, nil)
	if err == nil {
		err = parseEventLine(text, &copied)
	}
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return copied
}

func TestACopyKeepsEveryByte(t *testing.T) {
	headers := []tallylog.Header{{Name: "\xff", Value: []byte("\xfe")}, {Name: "", Value: []byte{}}, {Name: "h"}}
	got := copyOf(t, tallylog.Record{Lane: 5, Value: []byte{}, Headers: headers})
	if want := (tallylog.Event{Lane: new(5), Value: []byte{}, Headers: headers, Timestamp: time.Unix(1, 2).UTC()}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestACopyFollowsItsKeyUnlessItsProducerChoseTheLane(t *testing.T) {
	key := []byte("acct-1")
	natural := tallylog.LaneOfKey(key, 64)
	if got := copyOf(t, tallylog.Record{Key: key, Lane: natural}); got.Lane != nil {
		t.Errorf("the copy keeps lane %d, which is not the key's in a topic of another size", *got.Lane)
	}
	if got := copyOf(t, tallylog.Record{Key: key, Lane: natural ^ 1, Pinned: true}); got.Lane == nil || *got.Lane != natural^1 {
		t.Errorf("the copy of a pinned event has lane %v", got.Lane)
	}
}
