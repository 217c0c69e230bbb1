package tallytest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/wait"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// TakeLane ends a lane's epoch without warning, as if its owner had missed a deadline,
// and returns the epoch that it ended. The handler's context is cancelled, and whatever
// was not yet committed is delivered again in the next epoch, to whichever worker the
// group picks. That is often the same one; use [Cluster.Disconnect] to move lanes away
// from a worker. If the lane has no owner, TakeLane waits for one.
func (c *Cluster) TakeLane(ctx context.Context, group string, lane int) (epoch uint64, err error) {
	for {
		if epoch, err = c.tryTakeLane(ctx, group, lane); epoch == 0 && err == nil {
			err = wait.For(ctx, pollPeriod)
		}
		if err != nil {
			return 0, fmt.Errorf("tallytest: taking lane %d of group %s: %w", lane, group, err)
		}
		if epoch > 0 {
			return epoch, nil
		}
	}
}

// tryTakeLane returns 0 if the lane has no owner, or changed meanwhile. No admin can take
// a lane, so it signs a release with the owner's own key, which only a test cluster has.
func (c *Cluster) tryTakeLane(ctx context.Context, group string, lane int) (epoch uint64, err error) {
	var result *wire.GroupResult
	for member := range c.brokers { // until one may see the group
		describe := &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: group}}
		if result, err = c.submit(ctx, member, &wire.GroupRequest{Op: describe}); err == nil {
			break
		}
	}
	if err != nil {
		return 0, err
	}
	lanes, workers := result.GetInfo().GetLanes(), result.GetInfo().GetWorkers()
	if lane < 0 || lane >= len(lanes) {
		return 0, fmt.Errorf("the group has %d lanes: %w", len(lanes), client.ErrNotFound)
	}
	held := lanes[lane]
	owner := slices.IndexFunc(workers, func(w *wire.GroupWorkerInfo) bool { return w.GetId() == held.GetOwner() })
	if owner < 0 {
		return 0, nil
	}
	release := &wire.LaneCommit{Lane: uint32(lane), Epoch: held.GetEpoch(), Offset: held.GetCommitted(), Release: true}
	commit := &wire.GroupRequest_Commit{Commit: &wire.Commit{Worker: held.GetOwner(), Lanes: []*wire.LaneCommit{release}}}
	result, err = c.submit(ctx, int(workers[owner].GetMember()), &wire.GroupRequest{Op: commit})
	switch {
	case errors.Is(err, client.ErrFenced):
		return 0, nil
	case err != nil:
		return 0, err
	case result.GetLanes()[0].GetCode() != wire.LaneVerdict_ACCEPTED:
		return 0, nil
	}
	return held.GetEpoch(), nil
}

// submit has one group request executed under a member's profile.
func (c *Cluster) submit(ctx context.Context, member int, request *wire.GroupRequest) (*wire.GroupResult, error) {
	profile, err := config.LoadProfile(c.Profile(member))
	if err != nil {
		return nil, err
	}
	conn := blocking.Dial(ctx, loop.New(), profile, c.machine.Sockets.DialContext, nil, false)
	defer conn.Close()
	result, err := conn.Submit(ctx, &wire.Request{Op: &wire.Request_Group{Group: request}})
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	return result.GetGroup(), nil
}
