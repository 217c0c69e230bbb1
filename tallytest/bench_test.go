package tallytest_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// BenchmarkTopics appends events of 1 KB to random lanes as fast as four brokers take them, while retention removes as many.
// The topic changes after each run of events.
func BenchmarkTopics(b *testing.B) {
	const members, retention, size, perSend = 4, 200 << 20, 1000, 100
	for _, shape := range []struct{ topics, lanes, run int }{{1, 512, perSend}, {256, 256, perSend}, {256, 256, 1}} {
		b.Run(fmt.Sprintf("topics=%d/lanes=%d/run=%d", shape.topics, shape.lanes, shape.run), func(b *testing.B) {
			config := tallytest.Config{Settings: tallylog.Settings{RetentionBytes: retention}}
			for i := range shape.topics {
				everyone := []string{"*"}
				config.Topics = append(config.Topics, tallylog.TopicConfig{Name: fmt.Sprint("t", i), Lanes: uint32(shape.lanes), Writers: everyone, Readers: everyone})
			}
			cluster, value := tallytest.New(b, config), make([]byte, size)
			fill := func(member int) error {
				p, err := cluster.Client(member).OpenProducer(b.Context(), "")
				if err != nil {
					return err
				}
				events := make([]tallylog.Event, perSend)
				for range 2 * retention / size / perSend / members {
					var topic string
					for i := range events {
						if i%shape.run == 0 {
							topic = config.Topics[rand.N(shape.topics)].Name
						}
						events[i] = tallylog.Event{Topic: topic, Lane: new(rand.N(shape.lanes)), Value: value}
					}
					if _, err := p.Send(b.Context(), nil, events...); err != nil {
						return err
					}
				}
				return p.Close(b.Context())
			}
			fillTwice := func() {
				var all sync.WaitGroup
				for member := range members {
					all.Go(func() {
						if err := fill(member); err != nil {
							b.Error(err)
						}
					})
				}
				all.Wait()
			}
			fillTwice()
			for b.Loop() {
				fillTwice()
			}
			b.ReportMetric(float64(b.N*2*retention/size)/b.Elapsed().Seconds(), "events/s")
		})
	}
}
