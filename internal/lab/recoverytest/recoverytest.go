// Package recoverytest takes a cluster of real brokers through a recovery that gives up history.
package recoverytest

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/operator"
	"github.com/tallyway/tallylog/tallytest"
)

// patience only keeps a broken test from hanging.
const patience = 90 * time.Second

// Backup is a copy of every broker's data.
type Backup struct {
	testing.TB
	cluster *tallytest.Cluster
	profile *config.Profile
	brokers []*config.Broker
	dir     string
}

// BackUp stops every broker to copy its data, and starts it again.
func BackUp(t testing.TB, cluster *tallytest.Cluster) *Backup {
	b := &Backup{TB: t, cluster: cluster, dir: t.TempDir()}
	var err error
	b.profile, err = config.LoadProfile(cluster.AdminProfile())
	b.must(err)
	for member := range int(b.profile.Cluster.Seats()) {
		settings, err := config.LoadBroker(devnet.Dir(filepath.Dir(cluster.AdminProfile())).Broker(member))
		b.must(err)
		b.brokers = append(b.brokers, settings)
	}
	b.whileStopped(func(broker *config.Broker, copied string) { b.must(os.CopyFS(copied, os.DirFS(broker.Data))) })
	return b
}

// Recover returns once the cluster has gone on from the backup, and is open.
func (b *Backup) Recover() {
	if b.RecoverClosed() {
		b.Reopen()
	}
}

// Reopen repeats no vote.
func (b *Backup) Reopen() {
	admin := b.admin()
	defer func() { _ = admin.Close() }()
	_, err := admin.Admin().Propose(b.Context(), "", tallylog.Reopen())
	b.must(err)
}

// RecoverClosed returns once the cluster has gone on from the backup. Under earlier rules than the eighth, it is open all the same.
func (b *Backup) RecoverClosed() (closed bool) {
	b.whileStopped(func(broker *config.Broker, copied string) {
		b.must(os.RemoveAll(broker.Data))
		b.must(os.CopyFS(broker.Data, os.DirFS(copied)))
		b.must(server.MarkRestored(broker))
	})
	admin := b.admin()
	defer func() { _ = admin.Close() }()
	var file []byte
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		planned, unheard, err := operator.PlanRecovery(b.Context(), admin, operator.Planning{})
		if file = planned; err == nil && len(unheard) == 0 {
			break
		} else if time.Now().After(deadline) {
			b.Fatalf("no plan: %v, %v", err, unheard)
		}
	}
	plan, err := recovery.ParseFile(b.profile.Chain, file)
	b.must(err)
	b.must(operator.SignRecovery(b.profile, plan))
	era, _, err := operator.ApplyRecovery(b.Context(), admin, plan)
	b.must(err)
	return era.Terms.GetPausesRetention()
}

// CreateTopic makes one that is open to all.
func (b *Backup) CreateTopic(name string, lanes uint32) {
	admin, all := b.admin(), []string{"*"}
	defer func() { _ = admin.Close() }()
	_, err := admin.Admin().Propose(b.Context(), "", tallylog.CreateTopic(tallylog.TopicConfig{Name: name, Lanes: lanes, Writers: all, Readers: all}))
	b.must(err)
}

// Send appends values to a topic's first lane, from a client that knows of no earlier history.
func (b *Backup) Send(topic string, values ...string) {
	client := b.cluster.Client(1)
	defer func() { _ = client.Close() }()
	p, err := client.OpenProducer(b.Context(), "")
	b.must(err)
	for _, value := range values {
		_, err = p.Send(b.Context(), nil, tallylog.Event{Topic: topic, Lane: new(0), Value: []byte(value)})
		b.must(err)
	}
	b.must(p.Close(b.Context()))
}

func (b *Backup) admin() *tallylog.Client {
	admin, err := tallylog.Dial(b.Context(), b.cluster.AdminProfile(), madeup.Dialer(b))
	b.must(err)
	return admin
}

func (b *Backup) whileStopped(change func(broker *config.Broker, copied string)) {
	for member := range b.brokers {
		b.must(b.cluster.StopBroker(member))
	}
	for member, broker := range b.brokers {
		change(broker, filepath.Join(b.dir, strconv.Itoa(member)))
	}
	for member := range b.brokers {
		b.cluster.StartBroker(member)
	}
}

func (b *Backup) must(err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}
