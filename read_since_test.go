package tallylog_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestATimeThatRetentionHasPassedIsAnErrorAndNeverAJump(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{
		Topics:   []tallylog.TopicConfig{{Name: "t", Lanes: 2, Writers: []string{"*"}, Readers: []string{"*"}}},
		Settings: tallylog.Settings{RetentionAge: tallylog.Duration{Duration: time.Second}},
	})
	ctx, client, before := t.Context(), cluster.Client(0), time.Now().Add(-time.Minute)
	p, err := client.OpenProducer(ctx, "")
	if err == nil {
		_, err = p.Send(ctx, nil, tallylog.Event{Topic: "t", Lane: new(0)})
	}
	for lanes := make([]tallylog.LaneRange, 1); err == nil && lanes[0].Start == 0; time.Sleep(50 * time.Millisecond) {
		lanes, err = client.DescribeTopic(ctx, "t")
	}
	if err != nil {
		t.Fatal(err)
	}
	read := func(span tallylog.Span) (err error) {
		span.Topic, span.UntilEnd = "t", true
		for _, err = range client.Read(ctx, span) {
			break
		}
		return err
	}
	if err := read(tallylog.Span{Since: before}); !errors.Is(err, tallylog.ErrTrimmed) {
		t.Errorf("a read from before the removed event gave %v", err)
	}
	if offsets, err := client.OffsetsAt(ctx, "t", before); !errors.Is(err, tallylog.ErrTrimmed) || !slices.Equal(offsets, []uint64{1, 0}) {
		t.Errorf("OffsetsAt gave %v, %v", offsets, err)
	}
	for name, span := range map[string]tallylog.Span{
		"with no time": {}, "from a later time": {Since: time.Now()}, "of a whole lane": {Since: before, Lanes: []int{1}},
	} {
		if err := read(span); err != nil {
			t.Errorf("a read %s gave %v", name, err)
		}
	}
}

func TestStatusNamesAGroupWhoseHandlerIsStuck(t *testing.T) {
	t.Parallel()
	cluster := oneLane(t, "a")
	handler, _, _ := blocking()
	client := cluster.Client(0)
	leave, _ := runWorker(t, client, tallylog.WorkerConfig{}, handler)
	defer leave()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		status, err := client.Status(t.Context())
		if slices.ContainsFunc(status.Problems, func(p tallylog.Problem) bool { return p.Kind == tallylog.ProblemLate }) {
			return
		}
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("the status is %+v, %v", status, err)
		}
	}
}
