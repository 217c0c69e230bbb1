package operator_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/client/survey"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/storage/votelog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/operator"
	"github.com/tallyway/tallylog/tallytest"
)

// A plan lives in memory, so a restart of more than f marked brokers would take another.
func TestApplyReturnsOnlyOnceAQuorumsDisksAreUnmarked(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		var marks []string
		for member := range 4 {
			broker, err := config.LoadBroker(devnet.Dir(filepath.Dir(cluster.AdminProfile())).Broker(member))
			if err != nil {
				t.Fatal(err)
			}
			marks = append(marks, filepath.Join(broker.Data, votelog.MarkName))
		}
		backup := recoverytest.BackUp(t, cluster)
		for range 3 { // a rejoin may be ordered ahead of apply's first read
			backup.Recover()
			marked := 0
			for _, mark := range marks {
				if _, err := os.Stat(mark); !os.IsNotExist(err) {
					marked++
				}
			}
			if marked > 1 {
				t.Fatalf("apply returned while %d of 4 disks were marked", marked)
			}
		}
	})
}

// Such a plan holds though the cluster goes on, and those that took it would wait for the restarted broker for ever.
func TestAPlanToFreeABrokerStopsNoClusterInWhichAnotherHasRestarted(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		check := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		admin := madeup.Dial(t, cluster.AdminProfile())
		conn := blocking.Of(admin)
		plan, err := blocking.Await(t.Context(), conn, func(done func(*recovery.Plan, error)) func() {
			survey.Gather(conn.Core, nil, time.Minute, func(p *recovery.Plan, _ []error, err error) { done(p, err) })
			return nil
		})
		check(err)
		var accounts []*wire.Signed
		for member, account := range plan.Accounts {
			broker, err := config.LoadBroker(devnet.Dir(filepath.Dir(cluster.AdminProfile())).Broker(member))
			check(err)
			account.Sealed = member == 0
			accounts = append(accounts, identity.NewNotary(recovery.Eraless(plan.Cluster), wire.MemberID(member), broker.Credential.Signer).Sign(recovery.DomainAccount, account))
		}
		plan, err = recovery.NewPlan(plan.Chain, accounts)
		check(err)
		check(errors.Join(operator.SignRecovery(conn.Profile, plan), cluster.StopBroker(3)))
		cluster.StartBroker(3)
		time.Sleep(10 * time.Second)

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, _, err := operator.ApplyRecovery(ctx, admin, plan); !errors.Is(err, tallylog.ErrRefused) {
			t.Errorf("applying it gave %v", err)
		}
		_, err = admin.DescribeCluster(t.Context())
		check(err)
	})
}
