package appender

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
)

// presentWithin is how far a date that a client took from its clock may lie from its record's arrival.
const presentWithin = 15 * time.Minute

var (
	errOtherRecords = fmt.Errorf("other records are stored under these sequences: %w", kerr.OutOfOrderSequenceNumber)
	errOtherDates   = fmt.Errorf("equal records with other timestamps are stored under these sequences, so these are new ones, "+
		"or a retry whose client's clock is wrong; look in the topic: %w", kerr.UnknownServerError)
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
// KafkaJS and sarama date a retry anew, but only by their clocks, so one date of the present may stand for another.
type likeness struct {
	contents, dates digest
	chosenDates     digest // takes all dates of the present for the same
}

func likenessOfOne(contents digest, date, arrived time.Time) likeness {
	l := likeness{contents: contents, dates: digest(date.UnixMilli())}
	if !date.IsZero() && date.Sub(arrived).Abs() > presentWithin {
		l.chosenDates = digest(1).then(l.dates)
	}
	return l
}

// likenessOf is for events that have just arrived.
func likenessOf(events []tallylog.Event) (l likeness) {
	now := time.Now()
	for i := range events {
		e := &events[i]
		l = l.then(likenessOfOne(contentsOf(e.Key, e.Value, e.Headers), e.Timestamp, now))
	}
	return l
}

func (l likeness) then(next likeness) likeness {
	return likeness{l.contents.then(next.contents), l.dates.then(next.dates), l.chosenDates.then(next.chosenDates)}
}

// checkRetry says why some records are no retry of l's, if they are not.
func (l likeness) checkRetry(retry likeness) error {
	switch {
	case l.contents != retry.contents:
		return errOtherRecords
	case l.dates != retry.dates && l.chosenDates != retry.chosenDates:
		return errOtherDates
	}
	return nil
}
