package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/client/survey"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/sdk/health"
)

// Unheard says, by member, why brokers did not answer or refused.
type Unheard map[string]string

// PlanRecovery is for a cluster in which too few brokers vote to let the others rejoin. It asks every
// broker what it can prove, and returns the file for admins to sign with tallylog recover sign.
// It changes nothing, and needs the role admin.
//
// The brokers of the members named in without are left out, so that nobody waits for them. What only they hold is given up.
func PlanRecovery(ctx context.Context, client *tallylog.Client, without ...string) (file []byte, unheard Unheard, err error) {
	c := blocking.Of(client)
	if err := mayRecover(c); err != nil {
		return nil, nil, err
	}
	var leftOut []wire.Seat
	for _, name := range without {
		id, known := c.Profile.Cluster.MemberNamed(name)
		seat, votes := c.Profile.Cluster.SeatOf(id)
		if !known || !votes {
			return nil, nil, fmt.Errorf("member %q %w", name, tallylog.ErrNotFound)
		}
		leftOut = append(leftOut, seat)
	}
	type gathered struct {
		plan    *recovery.Plan
		unheard []error
		filed   recovery.Filed
		doubt   error
	}
	g, err := blocking.Await(ctx, c, func(done func(gathered, error)) func() {
		survey.Standing(c.Core, fromFile(c), brokerPatience(ctx)/2, func(filed recovery.Filed, doubt error) {
			survey.Gather(c.Core, filed.Cluster, brokerPatience(ctx), func(plan *recovery.Plan, unheard []error, err error) {
				done(gathered{plan, unheard, filed, doubt}, recovery.Doubting(err, doubt))
			}, leftOut...)
		})
		return nil
	})
	switch unheard = byMember(c, g.unheard); {
	case err != nil:
		return nil, unheard, err
	case !g.plan.Needed():
		return nil, unheard, errors.New("no broker that answered must rejoin, so there is nothing to recover from")
	}
	if err := g.plan.CheckSearches(); err != nil {
		return nil, unheard, fmt.Errorf("%w: %w", tallylog.ErrRefused, err)
	}
	if err := g.plan.MendKeys(g.filed.Changes); err != nil {
		return nil, unheard, fmt.Errorf("%w: %w", tallylog.ErrRefused, recovery.Doubting(err, g.doubt))
	}
	return g.plan.File(), unheard, nil
}

// ApplyRecovery hands a signed plan to every broker, and waits until the cluster executes requests again
// and would outlive a restart.
func ApplyRecovery(ctx context.Context, client *tallylog.Client, file []byte) (Unheard, error) {
	c := blocking.Of(client)
	filed := fromFile(c)
	plan, err := filed.ReadPlan(file)
	if err != nil {
		return nil, fmt.Errorf("%w plan: %w", tallylog.ErrInvalid, err)
	}
	if err := mayRecover(c); err != nil {
		return nil, err
	}
	now := time.Now()
	if err := cmp.Or(plan.CheckKeys(), recovery.Authorised(plan.Cluster, plan.Signed(now), now)); err != nil {
		return nil, fmt.Errorf("%w: %w", tallylog.ErrRefused, err)
	}
	refusals, err := blocking.Await(ctx, c, func(done func([]error, error)) func() {
		c.Core.Trust.Replace(filed.Cluster, plan.Cluster) // which is earlier if the file has a given-up change
		survey.Deliver(c.Core, plan, brokerPatience(ctx), func(refusals []error) { done(refusals, nil) })
		return nil
	})
	if err != nil {
		return nil, err
	}
	unheard := byMember(c, refusals)
	if len(unheard) == len(refusals) {
		return unheard, fmt.Errorf("%w: no broker took the plan", tallylog.ErrRefused)
	}
	if _, err := c.Describe(ctx); err != nil {
		return unheard, fmt.Errorf("%w: %d brokers took the plan, and the cluster does not answer yet", tallylog.ErrUnknown, len(refusals)-len(unheard))
	}
	return unheard, awaitRejoins(ctx, c)
}

// awaitRejoins waits until n-f brokers vote with unmarked disks. Until then they
// vote by leave of the plan, which they forget when they stop.
func awaitRejoins(ctx context.Context, c *blocking.Conn) error {
	const pollEvery = 50 * time.Millisecond
	for {
		statuses, err := c.Statuses(ctx)
		rejoined := quorum.Count(statuses, func(s *wire.BrokerStatus) bool { return s.GetState() == wire.BrokerStatus_VOTING && !s.GetMarked() })
		if rejoined >= c.Cluster().Quorum() {
			return nil
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return fmt.Errorf("%w: the cluster answers, but fewer than %d brokers say that they have rejoined, so restart none yet: %w", tallylog.ErrUnknown, c.Cluster().Quorum(), err)
		}
		time.Sleep(pollEvery)
	}
}

// fromFile goes back to the keys of the cluster file itself. No disk may have the later changes
// that clients kept, and brokers show those that they do have.
func fromFile(c *blocking.Conn) recovery.Filed {
	filed := c.Profile.Filed()
	c.Core.Trust.Replace(c.Profile.Cluster, filed.Cluster)
	return recovery.Filed{Cluster: filed.Cluster, Changes: filed.Chain.Changes()}
}

func mayRecover(c *blocking.Conn) error {
	if !c.Core.Credential.Peer.Roles.Has(identity.Admin) {
		return fmt.Errorf("%w: recovery is %w without the role admin", tallylog.ErrRefused, tallylog.ErrDenied)
	}
	return nil
}

// brokerPatience leaves time for what follows a wait for a silent broker.
func brokerPatience(ctx context.Context) time.Duration { return blocking.TimeLeft(ctx) / 4 }

func byMember(c *blocking.Conn, failures []error) Unheard {
	unheard := Unheard{}
	for id, err := range failures {
		if err != nil {
			unheard[c.Cluster().Broker(wire.Seat(id)).GetName()] = health.Printable(err.Error())
		}
	}
	return unheard
}
