package main

import (
	"context"
	"fmt"
	"os"
	ossignal "os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// kafka-load ADDRESS
//
// is an idempotent Kafka producer that sends until SIGTERM, and prints each value that is acknowledged. Any failure ends it.
func kafkaLoad() {
	stopping, stop := ossignal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	client, err := kgo.NewClient(kgo.SeedBrokers(os.Args[1]), kgo.DefaultProduceTopic(devnet.Topic), kgo.ProducerLinger(0), kgo.MetadataMinAge(100*time.Millisecond))
	cobra.CheckErr(err)
	for n := 0; stopping.Err() == nil; n++ {
		client.Produce(context.Background(), kgo.KeyStringRecord(fmt.Sprint(n%50), fmt.Sprintf("franz-%d %d", n%50, n)), func(r *kgo.Record, err error) {
			cobra.CheckErr(err)
			fmt.Printf("%s\n", r.Value)
		})
		time.Sleep(time.Millisecond)
	}
	cobra.CheckErr(client.Flush(context.Background()))
}
