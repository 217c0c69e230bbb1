package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
)

type hotKeysView struct {
	Events   int          `json:"events"`
	Keyless  int          `json:"keyless"`
	Unopened int          `json:"unopened"`
	Keys     []hotKeyView `json:"keys"`
}

type hotKeyView struct {
	Key       any    `json:"key,omitempty"`
	KeyBase64 []byte `json:"key_base64,omitempty"`
	Events    int    `json:"events"`
}

func (a *app) topicKeys() *cobra.Command {
	cmd := &cobra.Command{
		Use: "keys TOPIC --lane N", Short: "Show the most frequent keys among a lane's latest events",
		Example: "  tallylog topic keys payments --lane 7", Args: arguments(1), ValidArgsFunction: topics.complete(a),
	}
	f := cmd.Flags()
	lane, last, top := f.Int("lane", 0, "the `LANE` to read"), f.Uint64("last", 10000, "read its last `N` events"), f.Uint64("top", 10, "show `N` keys")
	require(cmd, "lane")
	cmd.RunE = a.query(func(ctx context.Context, c *tallylog.Client, args []string) error {
		l, err := describeLane(ctx, c, args[0], *lane)
		if err != nil {
			return err
		}
		v, counts := hotKeysView{Keys: []hotKeyView{}}, map[string]int{}
		for r, err := range c.Read(ctx, laneSpan(args[0], l.Lane, l.End-min(*last, l.End-l.Start), l.End)) {
			switch v.Events++; {
			case err != nil:
				return err
			case r.Err != nil:
				v.Unopened++
			case r.Key == nil:
				v.Keyless++
			default:
				counts[string(r.Key)]++
			}
		}
		keys := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
		for _, key := range keys[:min(uint64(len(keys)), *top)] {
			text, binary := textOrBinary([]byte(key))
			v.Keys = append(v.Keys, hotKeyView{text, binary, counts[key]})
		}
		return a.print(v, func(t *table) {
			t.row("EVENTS", "SHARE", "KEY")
			for i, k := range v.Keys {
				t.row(k.Events, fmt.Sprintf("%.1f%%", 100*float64(k.Events)/float64(v.Events)), fmt.Sprintf("%q", keys[i]))
			}
			t.section("READ", "KEYLESS", "UNOPENED")
			t.row(v.Events, v.Keyless, v.Unopened)
		})
	})
	return cmd
}

func describeLane(ctx context.Context, c *tallylog.Client, topic string, lane int) (tallylog.LaneRange, error) {
	ranges, err := c.DescribeTopic(ctx, topic)
	if err := cmp.Or(err, badInput(checkLane(tallylog.TopicConfig{Name: topic, Lanes: uint32(len(ranges))}, lane))); err != nil {
		return tallylog.LaneRange{}, err
	}
	return ranges[lane], nil
}

func laneSpan(topic string, lane int, from, to uint64) tallylog.Span {
	return tallylog.Span{Topic: topic, Lanes: []int{lane}, From: map[int]uint64{lane: from}, To: map[int]uint64{lane: to}}
}
