package load

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/clock"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
	"github.com/tallyway/tallylog/internal/lab/wan"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAReadHasAsLongAsItGetsFurther(t *testing.T) {
	const events, overtime = 100, 10 * time.Second
	for name, c := range map[string]struct {
		stored uint64 // the read gets one a second, and then none
		fails  bool   // at that point, in place of waiting
		took   time.Duration
	}{
		"a slow read ends":            {events, false, events * time.Second},
		"one of lost events gives up": {40, false, 40*time.Second + overtime},
		"a retry is no progress":      {4, true, 4*time.Second + overtime},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := &process{Config: Config{Scenario: &scenario.Scenario{Overtime: scenario.Duration{Duration: overtime}}, Clock: clock.New(time.Now())}}
			err := p.inOvertime(t.Context(), func(ctx context.Context, progress func(uint64)) error {
				for count := range c.stored {
					if !p.Clock.Until(ctx, p.Clock.Now()+time.Second) {
						return ctx.Err()
					}
					progress(count + 1)
				}
				if c.stored == events {
					return nil
				}
				if !c.fails {
					<-ctx.Done()
				}
				return errors.New("no more")
			})
			if took := p.Clock.Now(); took != c.took || (err == nil) != (c.stored == events) {
				t.Errorf("%s: it took %v, and ended with %v", name, took, err)
			}
		})
	}
}

func TestOnlyAReadThatWasGivenUpLeavesItsLanesInDoubt(t *testing.T) {
	for err, doubt := range map[error]bool{nil: false, context.Canceled: true, tallylog.ErrTrimmed: false} {
		synctest.Test(t, func(t *testing.T) {
			s := &scenario.Scenario{Overtime: scenario.Duration{Duration: time.Second}, Cluster: scenario.Cluster{Lanes: 4}}
			p := &process{Config: Config{Scenario: s, Clock: clock.New(time.Now())}, record: &record.Load{History: check.New(Block)}}
			p.readBack(t.Context(), check.NothingLost, "g", Part{1, 2}.has, func(context.Context, func(uint64)) error { return err })
			if got := p.record.History.CutShort; doubt != (len(got) == 1) || doubt && !slices.Equal(got[0].Lanes, []uint32{1, 3}) {
				t.Errorf("after %v: %+v", err, got)
			}
		})
	}
}

func TestEventsThatAreAcknowledgedAfterOthersHaveReadTheBacklogAreReadBackToo(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 4})
		r := playWith(t, func(cfg *Config) {
			// The process has no share of the backlog, and stands still from its first send until after the end.
			cfg.Share, cfg.Peer, cfg.Network = Share{Producers: Part{Of: 1}}, nil, &wan.Network{Now: cfg.Clock.Now}
			cfg.Dir, cfg.overrides = devnet.Dir(filepath.Dir(cluster.AdminProfile())), []tallylog.Option{madeup.Dialer(t)}
			cfg.Silenced = func(int) []check.Span {
				if cfg.Clock.Now() >= 0 {
					cfg.Clock.Until(t.Context(), cfg.Scenario.End()+time.Second)
				}
				return nil
			}
		}, never, unchanged, "setup=5s", "cluster.brokers=4", "cluster.lanes=4", "load.producers=1", "groups.0.name="+tallytest.Group)
		if r.Violations != 0 || r.Late == 0 || r.Matched != r.Late {
			t.Errorf("got %+v", r)
		}
	})
}

func TestASeizureNamesTheEpochThatEnded(t *testing.T) {
	for _, c := range []struct {
		cause         tallylog.Cause
		worker, epoch uint64
		seized        bool
	}{
		{tallylog.CauseDeadline, 9, 5, true}, {tallylog.CauseSilence, 0, 4, true},
		{tallylog.CauseBalance, 9, 5, false}, {tallylog.CauseLeave, 9, 5, false}, {tallylog.CauseStall, 9, 5, false},
	} {
		s, seized := seizureOf(tallylog.LaneMove{HistoryEntry: tallylog.HistoryEntry{Worker: c.worker, Epoch: c.epoch}, Cause: c.cause})
		if seized != c.seized || s.Epoch != 4 {
			t.Errorf("%+v: %+v, %v", c, s, seized)
		}
	}
}
