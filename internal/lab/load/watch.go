package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/record"
)

const (
	statusEvery   = 100 * time.Millisecond
	statusTimeout = 300 * time.Millisecond
	describeEvery = 500 * time.Millisecond
	progressEvery = 2 * time.Second
	lateAfter     = time.Second
)

// watch follows the brokers' status and each group's offsets until the end.
func (p *process) watch(ctx context.Context) error {
	client, err := p.dial(ctx, 0)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	var watching sync.WaitGroup
	for _, g := range p.Scenario.Groups {
		watching.Go(func() { p.watchGroup(ctx, client, g.Name) })
	}
	for p.Clock.Until(ctx, p.Clock.Now()+statusEvery) {
		p.noteStatus(ctx, client)
	}
	watching.Wait()
	return nil
}

func (p *process) noteStatus(ctx context.Context, client *tallylog.Client) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := client.Status(ctx)
	if err != nil {
		return
	}
	state := record.State{At: p.Clock.Now(), Leader: -1}
	if status.Leader != nil {
		state.Leader = *status.Leader
	}
	for _, b := range status.Brokers {
		state.Brokers = append(state.Brokers, record.Broker{Voting: b.State == tallylog.Voting, Executed: b.Executed, Whole: b.State != tallylog.Unreachable && b.MissingBlocks == 0})
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.record.States = append(p.record.States, state)
}

func (p *process) watchGroup(ctx context.Context, client *tallylog.Client, group string) {
	var last []tallylog.GroupLane
	harmed := harm{}
	var shownAt time.Duration
	var shownEnd uint64
	for p.Clock.Until(ctx, p.Clock.Now()+describeEvery) {
		info, err := client.DescribeGroup(ctx, group)
		if err != nil {
			continue // there is no quorum now
		}
		now := p.Clock.Now()
		counts := record.Lag{At: now, Group: group, HarmedLanes: harmed.follow(last, info)}
		counts.LateLanes = harmed.lateLanes(info)
		end, lag := p.noteLanes(counts, last, info.Lanes)
		last = info.Lanes
		p.notePassedOver(now, group, info)
		if now-shownAt >= progressEvery {
			fmt.Fprintf(p.Progress, "%5.0fs %9.0f events/s appended   %s: %d workers, %d events not yet committed\n",
				now.Seconds(), float64(end-shownEnd)/(now-shownAt).Seconds(), group, len(info.Workers), lag)
			shownAt, shownEnd = now, end
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range last {
		p.noteCommit(group, l)
	}
}

// noteLanes keeps only the reads that could show a broken promise: those on either
// side of a new epoch or a step back. It returns the sum of the lanes' ends, and of their lags.
func (p *process) noteLanes(counts record.Lag, before, lanes []tallylog.GroupLane) (end, lag uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, l := range lanes {
		end, lag = end+l.End, lag+l.End-min(l.Committed, l.End)
		if i < len(before) && before[i].End > 0 && (l.Epoch != before[i].Epoch || l.Committed < before[i].Committed) {
			p.noteCommit(counts.Group, before[i])
			p.noteCommit(counts.Group, l)
		}
	}
	counts.Events = lag
	p.record.Lags = append(p.record.Lags, counts)
	return end, lag
}

// notePassedOver notes the workers and members that may get fewer lanes than their share.
func (p *process) notePassedOver(now time.Duration, group string, info *tallylog.GroupInfo) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range info.Workers {
		if w.Unheard {
			p.record.History.SeenUnheard(w.Name, now)
		}
	}
	for _, penalty := range info.Penalties {
		p.record.History.SeenHeldBack(check.Penalty{Group: group, Member: int(p.members[penalty.Member]), At: now})
	}
}

func (p *process) noteCommit(group string, l tallylog.GroupLane) {
	p.record.History.Committed(check.Commit{Group: group, Lane: uint32(p.laneOf(l.Topic, l.Lane)), Epoch: l.Epoch, Offset: l.Committed})
}
