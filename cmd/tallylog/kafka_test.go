package main

import (
	"context"
	"fmt"
	"os"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// kafkaClient takes a gateway's address, a partition and a value. It appends the value, and
// prints the partition from its start up to that.
func kafkaClient() {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	partition, err := strconv.ParseInt(os.Args[2], 10, 32)
	cobra.CheckErr(err)
	c, err := kgo.NewClient(kgo.SeedBrokers(os.Args[1]), kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{devnet.Topic: {int32(partition): kgo.NewOffset().AtStart()}}))
	cobra.CheckErr(err)
	defer c.Close()
	sent := &kgo.Record{Topic: devnet.Topic, Partition: int32(partition), Value: []byte(os.Args[3])}
	cobra.CheckErr(c.ProduceSync(ctx, sent).FirstErr())
	for next := int64(0); next <= sent.Offset; {
		fetches := c.PollFetches(ctx)
		cobra.CheckErr(fetches.Err())
		for _, record := range fetches.Records() {
			fmt.Println(string(record.Value))
			next = record.Offset + 1
		}
	}
}
