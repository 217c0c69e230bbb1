package appender

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
)

var (
	errOtherRecords = fmt.Errorf("other records are stored under these sequences: %w", kerr.OutOfOrderSequenceNumber)
	errOtherDates   = fmt.Errorf("equal records with other timestamps are stored under these sequences, so these are new ones, or a retry that "+
		"its client dated anew; look in the topic, start a new producer, and in KafkaJS give each record a timestamp: %w", kerr.UnknownServerError)
)

// digest is a hash that is never stored.
type digest uint64

func (d digest) then(next digest) digest { return (d^d>>32)*0x9e3779b97f4a7c15 + next }

func digestOfOne(key, value []byte) digest {
	return digestOfField(key).then(digestOfField(value))
}

func digestOfField(b []byte) digest {
	if b == nil {
		return 1 // a missing value is no empty one
	}
	return digest(xxhash.Sum64(b))
}

func contentsOf(key, value []byte, headers []tallylog.Header) digest {
	d := digestOfOne(key, value).then(digest(len(headers))) // so that no header passes for the next record
	for _, h := range headers {
		d = d.then(digestOfOne([]byte(h.Name), h.Value))
	}
	return d
}

// likeness tells a retry from other records that a client has given the same sequences, as KafkaJS does after a failure.
// A retry that was dated anew has the very bytes of a later, equal record, so it does not pass for one.
type likeness struct{ contents, dates digest }

func likenessOf(events []tallylog.Event) (l likeness) {
	for i := range events {
		e := &events[i]
		l = l.then(contentsOf(e.Key, e.Value, e.Headers), e.Timestamp)
	}
	return l
}

func (l likeness) then(contents digest, date time.Time) likeness {
	return likeness{l.contents.then(contents), l.dates.then(digest(date.UnixMilli()))}
}

// checkRetry says why some records are no retry of l's, if they are not.
func (l likeness) checkRetry(retry likeness) error {
	switch {
	case l.contents != retry.contents:
		return errOtherRecords
	case l.dates != retry.dates:
		return errOtherDates
	}
	return nil
}
