package tallylog_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/tallytest"
)

// carry puts a change in force.
func carry(t *testing.T, cluster *tallytest.Cluster, change tallylog.Change) {
	admin, err := tallylog.Dial(t.Context(), cluster.AdminProfile())
	must(t, err)
	defer func() { _ = admin.Close() }()
	_, err = admin.Admin().Propose(t.Context(), "", change)
	must(t, err)
}

// exportFile returns the path of a newly exported cluster file.
func exportFile(t *testing.T, cluster *tallytest.Cluster) string {
	client := cluster.Client(0)
	defer func() { _ = client.Close() }()
	text, err := client.ClusterFile(t.Context())
	must(t, err)
	path := filepath.Join(t.TempDir(), "cluster.toml")
	must(t, os.WriteFile(path, text, 0o644))
	return path
}

func TestAProofNamesItsOwnTopicThoughTheFileHasAGivenUpOne(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{Lanes: 1})
	backup := recoverytest.BackUp(t, cluster)
	backup.CreateTopic("refunds", 1)
	carry(t, cluster, tallylog.MoveMember("bank-3", "127.0.0.1:1"))
	lost := exportFile(t, cluster)
	backup.Recover()
	backup.CreateTopic("salaries", 1)
	backup.Send("salaries", "pay 9000")
	proof, err := cluster.Client(0).Prove(t.Context(), "salaries", 0, 0)
	must(t, err)
	finding, err := tallylog.Verify(lost, proof)
	if must(t, err); finding.Event.Topic != "salaries" {
		t.Errorf("the event is said to be in %s", finding.Event.Topic)
	}
}

func TestAReaderWhoseBanWasLiftedCanDiscloseAnEvent(t *testing.T) {
	r := newPrivateRig(t)
	r.vote(tallylog.Ban("bank-1", true))
	r.vote(tallylog.MoveMember("bank-1", "127.0.0.1:1"))
	r.change(tallylog.Ban("bank-1", false))
	r.send("secret")
	proof, err := r.cluster.Client(1).Prove(t.Context(), tallytest.Topic, 0, 0)
	must(t, err)
	finding, err := tallylog.Verify(exportFile(t, r.cluster), proof)
	if must(t, err); string(finding.Event.Value) != "secret" || finding.Event.Err != nil {
		t.Errorf("got %+v", finding.Event)
	}
}
