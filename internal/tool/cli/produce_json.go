package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	// The standard decoder quietly replaces lone surrogates, and keeps the last of a repeated field.
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/lane"
)

var strictJSON = json.JoinOptions(json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true))

// eventLine is what produce reads as JSON. It takes a recordLine too, so that one
// topic can be piped into another.
type eventLine struct {
	Key       literal `json:"key"`
	KeyBase64 []byte  `json:"key_base64"`
	valueFields
	Headers   headerList `json:"headers"`
	Lane      *int       `json:"lane"`
	Timestamp *time.Time `json:"timestamp"`

	Pinned                                 bool
	Topic, Offset, Epoch, Member, Appended jsontext.Value // the cluster's to set
}

type valueFields struct {
	Value       literal `json:"value"`
	ValueBase64 []byte  `json:"value_base64"`
}

// literal is a JSON string's text, nil for null, and any other JSON value as written.
type literal []byte

func (l *literal) UnmarshalJSON(raw []byte) (err error) {
	switch raw[0] {
	case 'n':
		*l = nil
	case '"':
		*l, err = jsontext.AppendUnquote([]byte{}, raw)
	default:
		*l = bytes.Clone(raw)
	}
	return err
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
		Name       literal `json:"name"`
		NameBase64 []byte  `json:"name_base64"`
		valueFields
	}
	if err := decodeStrictly(raw, &list); err != nil {
		return err
	}
	for _, header := range list {
		name, nameErr := header.Name.or(header.NameBase64, "name")
		value, valueErr := header.Value.or(header.ValueBase64, "value")
		if err := cmp.Or(nameErr, valueErr); err != nil {
			return err
		}
		*h = append(*h, tallylog.Header{Name: string(name), Value: value})
	}
	return nil
}

func parseEventLine(text []byte, e *tallylog.Event) error {
	if !utf8.Valid(text) {
		return errors.New("JSON must be UTF-8: save the input so, or use key_base64 and value_base64")
	}
	if text[0] != '{' || string(bytes.TrimSpace(text[1:])) == "}" {
		return errors.New(`each line must be one JSON object, such as {"key":"k","value":"v"}, with at least one field`)
	}
	var line eventLine
	if err := decodeStrictly(text, &line); err != nil {
		return err
	}
	if line.Topic != nil && line.Offset == nil { // so it is no copy, and its writer may think that it chooses one
		return errors.New(`a line cannot name a "topic": give that on the command line`)
	}
	if line.Timestamp != nil {
		if err := lane.CheckTimestamp(*line.Timestamp); err != nil {
			return err
		}
		e.Timestamp = *line.Timestamp
	}
	var keyErr, valueErr error
	e.Key, keyErr = line.Key.or(line.KeyBase64, "key")
	e.Value, valueErr = line.Value.or(line.ValueBase64, "value")
	e.Headers = line.Headers
	// A copied event's lane followed from its key and its old topic's size, so the key decides again.
	if copied := line.Offset != nil; !copied || e.Key == nil || line.Pinned {
		e.Lane = line.Lane
	}
	return cmp.Or(keyErr, valueErr)
}

// decodeStrictly words its errors for whoever wrote the line, with no Go types in them.
func decodeStrictly(text []byte, into any) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text), strictJSON)
	err := json.UnmarshalDecode(decoder, into)
	if err == nil && len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0 {
		return errors.New("more follows it on the line")
	}
	if malformed, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		if errors.Is(err, jsontext.ErrDuplicateName) {
			return fmt.Errorf("%.40q is given twice", malformed.JSONPointer.LastToken())
		}
		return fmt.Errorf("at byte %d of the JSON: %w", malformed.ByteOffset+1, malformed.Err)
	}
	unfit, ok := errors.AsType[*json.SemanticError](err)
	if !ok {
		return err
	}
	switch field := unfit.JSONPointer.LastToken(); {
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("unknown field %.40q", field)
	case field == "timestamp":
		return errors.New("write the timestamp as in 2027-01-04T09:00:00Z or 2027-01-04T10:00:00+01:00")
	case field == "lane" && unfit.JSONKind == '0':
		return errors.New(`"lane" must be a whole number`)
	case unfit.Err != nil:
		return fmt.Errorf("%w, in %.40q", unfit.Err, field)
	default:
		return fmt.Errorf("%.40q cannot be a JSON %s", cmp.Or(field, "headers"), kindNames[unfit.JSONKind])
	}
}

var kindNames = map[jsontext.Kind]string{'"': "string", '0': "number", 't': "boolean", 'f': "boolean", '{': "object", '[': "array"}
