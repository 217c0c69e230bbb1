package kafka_test

import (
	"testing"
	"time"

	"github.com/IBM/sarama"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// sarama takes a batch's base for the year 1 if it is before 1970, and cannot count over 292 years from it.
func TestSaramaGetsTrueDatesBesideEventsFromBefore1970(t *testing.T) {
	t.Parallel()
	lanes := [][]int{{1969, 2027, 2027}, {1700, 2027, 2260}, {2260, 1700, 2027}}
	date := func(year int) time.Time { return time.Date(year, time.June, 1, 0, 0, 0, 0, time.UTC) }
	r := newRig(t, tallytest.Config{Lanes: len(lanes)})
	consumer := must(sarama.NewConsumer([]string{r.address}, sarama.NewConfig()))(t)
	defer func() { _ = consumer.Close() }()
	for lane, years := range lanes {
		var events []tallylog.Event
		for _, year := range years {
			events = append(events, tallylog.Event{Timestamp: date(year)})
		}
		r.fill(lane, events...)
		reader := must(consumer.ConsumePartition(topic, int32(lane), 0))(t)
		for _, year := range years {
			select {
			case m := <-reader.Messages():
				if !m.Timestamp.Equal(date(year)) {
					t.Errorf("in a lane of the years %v, an event of %d is dated %v", years, year, m.Timestamp)
				}
			case <-time.After(patience):
				t.Fatal("no event came")
			}
		}
		must(0, reader.Close())(t)
	}
}
