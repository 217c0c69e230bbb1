package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/client/survey"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/sdk/health"
)

// Unheard says, by member, why brokers did not answer or refused.
type Unheard map[string]string

// Planning says how to make a plan.
type Planning struct {
	// Without names the members whose brokers are left out, so that nobody waits for them. What only they hold is given up.
	Without []string
	// After is other admins' records of plans that they signed, which this one must pass.
	After []*wire.SignedRecovery
}

// recordSuffix ends the name of the file, beside an admin's certificate, that has the last plan which it signed.
const recordSuffix = ".recovery"

// searchPatience is how long brokers get to find the bundles of their last blocks.
const searchPatience, searchPause = 6 * time.Second, time.Second

// PlanRecovery is for a cluster that cannot go on in its era. It asks every broker for its account, and returns
// the file for admins to sign with tallylog recover sign. It changes nothing, and needs the role admin.
func PlanRecovery(ctx context.Context, client *tallylog.Client, how Planning) (file []byte, unheard Unheard, err error) {
	c := blocking.Of(client)
	if err := mayRecover(c); err != nil {
		return nil, nil, err
	}
	var leftOut []wire.Seat
	for _, name := range how.Without {
		id, known := c.Profile.Cluster.MemberNamed(name)
		seat, votes := c.Profile.Cluster.SeatOf(id)
		if !known || !votes {
			return nil, nil, fmt.Errorf("member %q %w", name, tallylog.ErrNotFound)
		}
		leftOut = append(leftOut, seat)
	}
	earlier := slices.Clone(how.After)
	for _, admin := range admins(c.Profile) {
		signed, err := readRecord(admin)
		if err != nil {
			return nil, nil, err
		}
		earlier = append(earlier, signed...)
	}
	plan, unheard, err := gather(ctx, c, earlier, leftOut)
	for began := time.Now(); err == nil && len(plan.Searching()) > 0 && time.Since(began) < min(searchPatience, blocking.TimeLeft(ctx)); {
		time.Sleep(searchPause)
		plan, unheard, err = gather(ctx, c, earlier, leftOut)
	}
	switch {
	case err != nil:
		return nil, unheard, err
	case !plan.Needed():
		return nil, unheard, errors.New("no broker that answered must rejoin or has lost a block's events, so there is nothing to recover from")
	case len(plan.Searching()) > 0:
		return nil, unheard, fmt.Errorf("%w: these have later blocks, and are still looking for their events: %s. Start all their stores, on empty folders if those are lost, "+
			"and plan again in a moment. To give those blocks up, plan with --without", tallylog.ErrRefused, strings.Join(plan.Names(plan.Searching()), ", "))
	}
	// A broker answers nobody while it checks a backup, which may be the only copy of the history.
	awaited := slices.DeleteFunc(plan.Unheard(), func(seat wire.Seat) bool { return slices.Contains(leftOut, seat) })
	if plan.Statement.GetHeight() == 0 && len(awaited) > 0 {
		return nil, unheard, fmt.Errorf("%w: the cluster would come back empty, and these were not heard: %s. One that was started on a backup answers once it has checked it, "+
			"so plan again then. To give up what they hold, plan with --without", tallylog.ErrRefused, strings.Join(plan.Names(awaited), ", "))
	}
	return plan.File(), unheard, nil
}

// RecoveryClusterFile returns the cluster file that a plan would go by, even if too few brokers are heard for one.
// An export waits until f+1 brokers have executed a change of keys, which in a stopped cluster may be never.
func RecoveryClusterFile(ctx context.Context, client *tallylog.Client) (file []byte, unheard Unheard, err error) {
	c := blocking.Of(client)
	if err := mayRecover(c); err != nil {
		return nil, nil, err
	}
	failures, err := blocking.Await(ctx, c, func(done func([]error, error)) func() {
		survey.Gather(c.Core, nil, brokerPatience(ctx), func(_ *recovery.Plan, failures []error, _ error) { done(failures, nil) })
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	if unheard = byMember(c, failures); !slices.Contains(failures, nil) {
		return nil, unheard, fmt.Errorf("%w: no broker gave an account", tallylog.ErrRefused)
	}
	return config.Encode(c.Profile.ClusterFile.With(c.Core.Trust.Chain())), unheard, nil
}

func gather(ctx context.Context, c *blocking.Conn, earlier []*wire.SignedRecovery, leftOut []wire.Seat) (*recovery.Plan, Unheard, error) {
	type gathered struct {
		plan    *recovery.Plan
		unheard []error
	}
	g, err := blocking.Await(ctx, c, func(done func(gathered, error)) func() {
		survey.Gather(c.Core, earlier, brokerPatience(ctx), func(plan *recovery.Plan, unheard []error, err error) { done(gathered{plan, unheard}, err) }, leftOut...)
		return nil
	})
	for id, failure := range g.unheard {
		seat, now := wire.Seat(id), c.Cluster()
		if failure != nil && !slices.Contains(leftOut, seat) && !identity.SameContact(c.Profile.Filed().Cluster.Broker(seat), now.Broker(seat)) {
			g.unheard[id] = fmt.Errorf("its keys or address have changed, so it may need the file from tallylog recover cluster-file: %w", failure)
		}
	}
	return g.plan, byMember(c, g.unheard), err
}

func admins(profile *config.Profile) []config.Identity {
	return append(slices.Clone(profile.Approvers), profile.Identity)
}

// readRecord returns the last plan that an admin signed, if it has signed any.
func readRecord(admin config.Identity) ([]*wire.SignedRecovery, error) {
	path := admin.CertificatePath + recordSuffix
	file, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || admin.CertificatePath == "" {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	signed, err := recovery.ParseRecord(file)
	if err != nil {
		return nil, fmt.Errorf("%w %s: %w", tallylog.ErrInvalid, path, err)
	}
	return []*wire.SignedRecovery{signed}, nil
}

// SignRecovery adds the signatures of a profile's admins to a plan, and records it beside their certificates.
func SignRecovery(profile *config.Profile, plan *recovery.Plan) error {
	now, signers := time.Now(), slices.DeleteFunc(admins(profile), func(admin config.Identity) bool {
		return admin.Credential != profile.Credential && !plan.Cluster.Votes(admin.Credential.Member) // an approver may have left
	})
	for _, admin := range signers {
		signed, err := readRecord(admin)
		revoked, unread := admin.Revoked()
		keyNote, unnoted := admin.KeyNote()
		if err = cmp.Or(err, unread, unnoted); err == nil {
			err = plan.SignKeeping(revoked, keyNote, admin.Credential, now, signed...)
		}
		if errors.Is(err, recovery.ErrOvertaken) {
			return fmt.Errorf("%w: give %s to the plan's author, who must plan again with --after", err, admin.CertificatePath+recordSuffix)
		} else if err != nil {
			return err
		}
	}
	for _, admin := range signers {
		if admin.CertificatePath == "" {
			return errors.New("an admin's certificate must be in a file, beside which its plans are recorded")
		}
		if err := config.Replace(admin.CertificatePath+recordSuffix, recovery.Record(plan.Signed(now)), config.Public); err != nil {
			return fmt.Errorf("recording the plan beside the admin's certificate: %w", err)
		}
	}
	return nil
}

// ApplyRecovery hands a signed plan to every broker, and waits until the cluster executes requests again
// and would outlive a restart. It returns the era that the cluster is then in.
func ApplyRecovery(ctx context.Context, client *tallylog.Client, plan *recovery.Plan) (*identity.Era, Unheard, error) {
	c := blocking.Of(client)
	if err := mayRecover(c); err != nil {
		return nil, nil, err
	}
	now := time.Now()
	if err := recovery.Authorised(plan.Cluster, plan.Signed(now), now); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", tallylog.ErrRefused, err)
	}
	if absent, err := checkRuns(ctx, c, plan); err != nil {
		return nil, absent, err
	}
	refusals, err := blocking.Await(ctx, c, func(done func([]error, error)) func() {
		survey.Deliver(c.Core, plan, brokerPatience(ctx), func(refusals []error) { done(refusals, nil) })
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	unheard := byMember(c, refusals)
	if len(unheard) == len(c.Cluster().Roster().Held()) {
		return nil, unheard, fmt.Errorf("%w: no broker took the plan", tallylog.ErrRefused)
	}
	if err := awaitEra(ctx, c, plan.Statement.GetSerial()); err != nil {
		return nil, unheard, err
	}
	if _, err := c.Describe(ctx); err != nil {
		return nil, unheard, fmt.Errorf("%w: the brokers have opened the new era, and the cluster does not answer yet", tallylog.ErrUnknown)
	}
	return c.Cluster().Era(), unheard, nil
}

// checkRuns is for a plan that brokers take even while they are voting. Those would stop for good if any other in it refused.
func checkRuns(ctx context.Context, c *blocking.Conn, plan *recovery.Plan) (Unheard, error) {
	if !plan.Statement.GetRunning() || len(plan.Sealed()) > plan.Cluster.Faulty() {
		return nil, nil
	}
	now, absent, err := gather(ctx, c, nil, nil)
	if err != nil {
		return absent, fmt.Errorf("%w: %w", tallylog.ErrRefused, err)
	}
	for _, run := range plan.Statement.GetRuns() {
		if seat := wire.Seat(run.GetBroker()); int(seat) >= len(now.Accounts) || !slices.Equal(now.Accounts[seat].GetNonce(), run.GetNonce()) {
			return absent, fmt.Errorf("%w: the broker of %s has restarted or does not answer, so the plan would only stop the others, and none was given it: plan again",
				tallylog.ErrRefused, plan.Cluster.Broker(seat).GetName())
		}
	}
	return nil, nil
}

// awaitEra waits until a quorum of brokers vote in a plan's era with unmarked disks, so that a restart needs no new plan.
func awaitEra(ctx context.Context, c *blocking.Conn, serial uint64) error {
	const pollEvery = 50 * time.Millisecond
	var awaited string
	for {
		statuses, err := c.Statuses(ctx)
		if seat, _ := c.Cluster().Roster().Attendee(); int(seat) < len(statuses) {
			statuses[seat] = nil
		}
		entered := quorum.Count(statuses, func(s *wire.BrokerStatus) bool {
			return s.GetEra() >= serial && s.GetState() == wire.BrokerStatus_VOTING && !s.GetMarked()
		})
		if entered >= c.Cluster().Quorum() {
			return nil
		}
		if slices.ContainsFunc(statuses, (*wire.BrokerStatus).GetSealed) {
			awaited = health.Awaited(c.Cluster(), statuses)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil && len(awaited) > 0 {
			return fmt.Errorf("%w: the brokers that took the plan %s", tallylog.ErrUnknown, awaited)
		} else if err != nil {
			return fmt.Errorf("%w: only %d brokers vote in the new era so far, so restart none yet", tallylog.ErrUnknown, entered)
		}
		time.Sleep(pollEvery)
	}
}

func mayRecover(c *blocking.Conn) error {
	if !c.Core.Credential.Peer.Roles.Has(identity.Admin) {
		return fmt.Errorf("%w: recovery is %w without the role admin", tallylog.ErrRefused, tallylog.ErrDenied)
	} else if c.Cluster().Participant(c.Core.Credential.Member) {
		return fmt.Errorf("%w: recovery is %w for a participant, so ask a voter's admin", tallylog.ErrRefused, tallylog.ErrDenied)
	}
	return nil
}

// brokerPatience leaves time for what follows a wait for a silent broker.
func brokerPatience(ctx context.Context) time.Duration { return blocking.TimeLeft(ctx) / 4 }

func byMember(c *blocking.Conn, failures []error) Unheard {
	unheard := Unheard{}
	for id, err := range failures {
		if voter := c.Cluster().Broker(wire.Seat(id)); err != nil && voter != nil {
			unheard[voter.Name] = health.Printable(err.Error())
		}
	}
	return unheard
}
