package cli

import (
	"bytes"
	"errors"
	"slices"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/tallyway/tallylog"
)

// recordLine is what consume prints as JSON. A missing key or value is null.
type recordLine struct {
	Topic  string  `json:"topic,omitempty"` // in a group of several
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
	// Pinned says that the event has a key, and that its producer chose another lane than the key's.
	Pinned bool `json:"pinned,omitempty"`
	// Error says why the event cannot be opened. The line then has no key or value.
	Error string `json:"error,omitempty"`
	// Lost says that this is because the members have voted it lost.
	Lost bool `json:"lost,omitempty"`
}

type headerLine struct {
	Name        any    `json:"name,omitempty"`
	NameBase64  []byte `json:"name_base64,omitempty"`
	Value       any    `json:"value,omitempty"`
	ValueBase64 []byte `json:"value_base64,omitempty"`
}

// newRecordLine takes the fence of a worker's batch, or nil.
func newRecordLine(r *tallylog.Record, fence *tallylog.Fence) *recordLine {
	line := &recordLine{Lane: r.Lane, Offset: r.Offset, Member: r.Member, Pinned: r.Pinned, Timestamp: r.Timestamp.UTC(), Appended: r.Appended.UTC()}
	if fence != nil {
		line.Topic, line.Epoch = fence.Topic, &fence.Epoch
	}
	if r.Err != nil {
		line.Error, line.Lost = r.Err.Error(), errors.Is(r.Err, tallylog.ErrLost)
		return line
	}
	line.Key, line.KeyBase64 = textOrBinary(r.Key)
	line.Value, line.ValueBase64 = textOrBinary(r.Value)
	for _, h := range r.Headers {
		var header headerLine
		header.Name, header.NameBase64 = textOrBinary([]byte(h.Name))
		header.Value, header.ValueBase64 = textOrBinary(h.Value)
		line.Headers = append(line.Headers, header)
	}
	return line
}

// topicLines encodes events on several cores, since that takes longer than fetching and checking them.
func topicLines(records []tallylog.Record, fence *tallylog.Fence) ([]byte, error) {
	const perPart = 64
	parts := slices.Collect(slices.Chunk(records, perPart))
	texts := make([][]byte, len(parts))
	var encoding errgroup.Group
	for i, part := range parts {
		encoding.Go(func() (err error) {
			var text bytes.Buffer
			encoder := newEncoder(&text)
			for j := 0; j < len(part) && err == nil; j++ {
				err = encoder.Encode(newRecordLine(&part[j], fence))
			}
			texts[i] = text.Bytes()
			return err
		})
	}
	if err := encoding.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(texts...), nil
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
