package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
)

// readers reads a model's topic in every way that there is.
type readers struct {
	*model
	ts            *testscript.TestScript
	client        *tallylog.Client
	archive       *tallylog.Archive
	lanes, groups int
}

type way struct {
	name   string
	read   func(context.Context, bounds) ([]seen, error)
	starts []startKind
	// alone is set if it reads an archive without the brokers.
	alone     bool
	mayRefuse func(bounds) bool
}

func newReaders(ts *testscript.TestScript, m *model) *readers {
	r := &readers{model: m, ts: ts, client: dial(ts)}
	lanes, err := r.client.DescribeTopic(context.Background(), m.topic)
	ts.Check(err)
	r.lanes = len(lanes)
	r.archive, err = tallylog.OpenArchive(ts.MkAbs("a"), "", tallylog.WithProfile(ts.Getenv("TALLYLOG_PROFILE")))
	ts.Check(err)
	return r
}

const byGroup = "a group"

func (r *readers) ways() []way {
	all, never := []startKind{fromOldest, fromTime, fromOffset, fromEnd}, func(bounds) bool { return false }
	return []way{
		{"the Go client", r.inGo(r.client), all[:3], false, never},
		{"an archive in Go", r.inGo(r.archive), all[:3], true, never},
		{"consume", r.byCommand("--until-end"), all, false, never},
		{"consume --archive", r.byCommand("--to-head", "--archive", "a"), all, true, r.startsPastTheHead},
		{byGroup, r.inGroup, all, false, r.startsPastAnEnd},
		{"the gateway", r.throughGateway, all[1:3], false, r.looksUpPastLost},
	}
}

func (r *readers) flags(b bounds) (flags []string) {
	switch b.kind {
	case fromOldest:
	case fromTime:
		flags = []string{"--since", r.marks[b.start-1].Format(time.RFC3339Nano)}
	case fromOffset:
		flags = []string{"--offset", fmt.Sprint(b.start)}
	case fromEnd:
		flags = []string{"--offset", fmt.Sprint("-", b.start)}
	}
	if b.end > 0 {
		flags = append(flags, "--until", r.marks[b.end-1].Format(time.RFC3339Nano))
	}
	return flags
}

type source interface {
	Cut(context.Context, string, time.Time) (tallylog.Cut, error)
	Read(context.Context, tallylog.Span) iter.Seq2[tallylog.Record, error]
}

func (r *readers) inGo(from source) func(context.Context, bounds) ([]seen, error) {
	return func(ctx context.Context, b bounds) (got []seen, _ error) {
		span := tallylog.Span{Topic: r.topic, UntilEnd: true, From: map[int]uint64{}, To: map[int]uint64{}}
		if b.kind == fromTime {
			span.Since = r.marks[b.start-1]
		}
		for lane := 0; b.kind == fromOffset && lane < r.lanes; lane++ {
			span.From[lane] = uint64(b.start)
		}
		if b.end > 0 {
			cut, err := from.Cut(ctx, r.topic, r.marks[b.end-1])
			if err != nil {
				return nil, err
			}
			for lane, end := range cut.Ends {
				span.To[lane] = end
			}
		} else if archive, ok := from.(*tallylog.Archive); ok {
			head, err := archive.Head(ctx, r.topic)
			if err != nil {
				return nil, err
			}
			span.To = maps.Collect(slices.All(head.Ends))
		}
		for record, err := range from.Read(ctx, span) {
			if err != nil {
				return nil, err
			}
			got = append(got, seen{record.Lane, record.Offset, string(record.Value)})
		}
		return got, nil
	}
}

func (r *readers) byCommand(end string, flags ...string) func(context.Context, bounds) ([]seen, error) {
	return func(_ context.Context, b bounds) ([]seen, error) {
		if b.end == 0 {
			return r.consume(slices.Concat(flags, r.flags(b), []string{end})...)
		}
		return r.consume(slices.Concat(flags, r.flags(b))...)
	}
}

func (r *readers) consume(flags ...string) (got []seen, _ error) {
	if err := r.ts.Exec("tallylog", append([]string{"consume", r.topic, "--json"}, flags...)...); err != nil {
		return nil, err
	}
	for line := range strings.Lines(r.ts.ReadFile("stdout")) {
		got = append(got, seen{})
		r.ts.Check(json.Unmarshal([]byte(line), &got[len(got)-1]))
	}
	return got, nil
}

func (r *readers) inGroup(_ context.Context, b bounds) ([]seen, error) {
	r.groups++
	name := fmt.Sprintf("%s-%d", r.topic, r.groups)
	if err := r.ts.Exec("tallylog", append([]string{"group", "create", name, "--members", "bank-0", "--topic", r.topic}, r.flags(b)...)...); err != nil {
		return nil, err
	}
	got, err := r.consume("--group", name, "--until-end")
	r.ts.Check(r.ts.Exec("tallylog", "group", "delete", name))
	return got, err
}

// startsPastTheHead finds the bounds at which no lane of the archive can start.
func (r *readers) startsPastTheHead(b bounds) bool {
	for lane := range r.lanes {
		if uint64(b.start) <= r.endAfter(lane, len(r.marks)) {
			return false
		}
	}
	return b.kind == fromOffset && b.end == 0
}

// startsPastAnEnd finds the bounds that no group can have, since it would be committed beyond a lane's end.
func (r *readers) startsPastAnEnd(b bounds) bool {
	for lane := range r.lanes {
		if b.kind == fromOffset && uint64(b.start) > r.endAfter(lane, cmp.Or(b.end, len(r.marks))) {
			return true
		}
	}
	return b.kind == fromTime && b.end > 0 && b.start > b.end
}

// looksUpPastLost reports whether a read names a time that is after a lost event's period.
func (r *readers) looksUpPastLost(b bounds) bool {
	return slices.ContainsFunc(r.events, func(e modelEvent) bool {
		return e.Value == "" && (b.end > e.period || b.kind == fromTime && b.start > e.period)
	})
}

func (r *readers) throughGateway(ctx context.Context, b bounds) (got []seen, _ error) {
	c, err := kgo.NewClient(kgo.SeedBrokers("127.0.0.1:"+r.ts.Getenv("PORT8")), kgo.ConsumeResetOffset(kgo.NoResetOffset()))
	r.ts.Check(err)
	defer c.Close()
	for lane := range int32(r.lanes) {
		next, err := int64(b.start), error(nil)
		if b.kind == fromTime {
			next, err = r.lookUp(ctx, c, lane, b.start)
		}
		end, endErr := r.lookUp(ctx, c, lane, b.end)
		if err := cmp.Or(err, endErr); err != nil {
			return nil, err
		} else if next >= end {
			continue
		}
		c.AddConsumePartitions(map[string]map[int32]kgo.Offset{r.topic: {lane: kgo.NewOffset().At(next)}})
		for next < end {
			fetches := c.PollRecords(ctx, int(end-next))
			if err := fetches.Err(); err != nil {
				return nil, err
			}
			for _, record := range fetches.Records() {
				got, next = append(got, seen{int(record.Partition), uint64(record.Offset), string(record.Value)}), record.Offset+1
			}
		}
		c.RemoveConsumePartitions(map[string][]int32{r.topic: {lane}})
	}
	return got, nil
}

// lookUp asks the gateway for a lane's first offset after so many periods, or with 0 for its end.
func (r *readers) lookUp(ctx context.Context, c *kgo.Client, lane int32, periods int) (int64, error) {
	request, partition := kmsg.NewPtrListOffsetsRequest(), kmsg.NewListOffsetsRequestTopicPartition()
	if partition.Partition, partition.Timestamp = lane, -1; periods > 0 {
		partition.Timestamp = r.marks[periods-1].UnixMilli()
	}
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: r.topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{partition}}}
	response, err := request.RequestWith(ctx, c)
	if err != nil {
		return 0, err
	}
	found := response.Topics[0].Partitions[0]
	if found.ErrorCode == 0 && found.Offset < 0 && periods > 0 { // no record is so late
		return r.lookUp(ctx, c, lane, 0)
	}
	return found.Offset, kerr.ErrorForCode(found.ErrorCode)
}
