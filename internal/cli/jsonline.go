package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lane"
)

// recordLine is what consume prints as JSON. A missing key or value is null.
type recordLine struct {
	Lane   int     `json:"lane"`
	Offset uint64  `json:"offset"`
	Epoch  *uint64 `json:"epoch,omitempty"`

	Key         any          `json:"key,omitempty"`
	KeyBase64   []byte       `json:"key_base64,omitempty"`
	Value       any          `json:"value,omitempty"`
	ValueBase64 []byte       `json:"value_base64,omitempty"`
	Headers     []headerLine `json:"headers,omitempty"`

	Member    string    `json:"member"`
	Timestamp time.Time `json:"timestamp"`
	Appended  time.Time `json:"appended"`
}

type headerLine struct {
	Name        string `json:"name"`
	Value       any    `json:"value,omitempty"`
	ValueBase64 []byte `json:"value_base64,omitempty"`
}

func newRecordLine(r *tallylog.Record, epoch *uint64) *recordLine {
	line := &recordLine{Lane: r.Lane, Offset: r.Offset, Epoch: epoch, Member: r.Member, Timestamp: r.Timestamp.UTC(), Appended: r.Appended.UTC()}
	line.Key, line.KeyBase64 = textOrBinary(r.Key)
	line.Value, line.ValueBase64 = textOrBinary(r.Value)
	for _, h := range r.Headers {
		text, binary := textOrBinary(h.Value)
		line.Headers = append(line.Headers, headerLine{h.Name, text, binary})
	}
	return line
}

func textOrBinary(b []byte) (text any, binary []byte) {
	switch {
	case b == nil:
		return (*string)(nil), nil
	case utf8.Valid(b):
		return string(b), nil
	}
	return nil, b
}

// eventLine is what produce reads as JSON. It takes a recordLine too, so that one
// topic can be piped into another.
type eventLine struct {
	Key       literal `json:"key"`
	KeyBase64 []byte  `json:"key_base64"`
	valueFields
	Headers   headerList `json:"headers"`
	Lane      *int       `json:"lane"`
	Timestamp time.Time  `json:"timestamp"`

	Offset, Epoch, Member, Appended json.RawMessage // the cluster's to set
}

type valueFields struct {
	Value       literal `json:"value"`
	ValueBase64 []byte  `json:"value_base64"`
}

// literal is a JSON string's text, nil for null, and any other JSON value as written.
type literal []byte

func (l *literal) UnmarshalJSON(raw []byte) error {
	switch raw[0] {
	case 'n':
		*l = nil
	case '"':
		var text string
		err := json.Unmarshal(raw, &text)
		*l = []byte(text)
		return err
	default:
		*l = bytes.Clone(raw)
	}
	return nil
}

func (l literal) or(binary []byte, name string) ([]byte, error) {
	switch {
	case binary == nil:
		return l, nil
	case l == nil:
		return binary, nil
	}
	return nil, fmt.Errorf("give %s or %[1]s_base64, not both", name)
}

// headerList is a list of names and values, or an object where order does not matter.
type headerList []tallylog.Header

func (h *headerList) UnmarshalJSON(raw []byte) error {
	if raw[0] == '{' {
		var values map[string]literal
		err := decodeStrictly(raw, &values)
		for _, name := range slices.Sorted(maps.Keys(values)) {
			*h = append(*h, tallylog.Header{Name: name, Value: values[name]})
		}
		return err
	}
	var list []struct {
		Name string `json:"name"`
		valueFields
	}
	if err := decodeStrictly(raw, &list); err != nil {
		return err
	}
	for _, header := range list {
		value, err := header.Value.or(header.ValueBase64, "value")
		if err != nil {
			return err
		}
		*h = append(*h, tallylog.Header{Name: header.Name, Value: value})
	}
	return nil
}

func parseEventLine(text []byte, e *tallylog.Event) error {
	// The decoder would quietly replace such bytes.
	if !utf8.Valid(text) {
		return errors.New("JSON must be UTF-8: save the input so, or use key_base64 and value_base64")
	}
	var line eventLine
	if text[0] != '{' {
		return errors.New(`each line must be one JSON object, such as {"key":"k","value":"v"}`)
	}
	err := decodeStrictly(text, &line)
	if badTime, ok := errors.AsType[*time.ParseError](err); ok {
		return fmt.Errorf("write the timestamp %.40q as in 2027-01-04T09:00:00Z or 2027-01-04T10:00:00+01:00", badTime.Value)
	}
	if badType, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("%q cannot be a JSON %s", cmp.Or(badType.Field, "headers"), badType.Value)
	}
	if err != nil {
		return err
	}
	if !line.Timestamp.IsZero() {
		if err := lane.CheckTimestamp(line.Timestamp); err != nil {
			return err
		}
	}
	var keyErr, valueErr error
	e.Key, keyErr = line.Key.or(line.KeyBase64, "key")
	e.Value, valueErr = line.Value.or(line.ValueBase64, "value")
	e.Headers, e.Lane, e.Timestamp = line.Headers, line.Lane, line.Timestamp
	return cmp.Or(keyErr, valueErr)
}

func decodeStrictly(text []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return err
	}
	if decoder.InputOffset() < int64(len(text)) {
		return errors.New("more follows it on the line")
	}
	return nil
}
