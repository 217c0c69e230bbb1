package cli

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/lineio"
	"github.com/tallyway/tallylog/tallytest"
)

func TestACommandThatIsInterruptedAsItWaitsDoesNotBlameTheCluster(t *testing.T) {
	cluster := tallytest.New(t, tallytest.Config{Lanes: 1})
	stopQuorum(t, cluster)
	for _, line := range []string{
		"produce payments", "produce another", "topic list", "producer forget x", "cluster upgrade", "group delete settlement",
	} {
		ctx, interrupt := context.WithCancel(t.Context())
		time.AfterFunc(200*time.Millisecond, interrupt)
		root := (&app{}).root()
		root.SetArgs(append(strings.Fields(line), "--profile", cluster.AdminProfile()))
		if err := root.ExecuteContext(ctx); exitCode(err) != exitFailed || !strings.HasPrefix(fmt.Sprint(err), "interrupted") {
			t.Errorf("%s: exit code %d, and %v", line, exitCode(err), err)
		}
	}
}

func TestProduceSaysHowFarItGotIfInterruptedWithAFullBuffer(t *testing.T) {
	cluster := tallytest.New(t, tallytest.Config{Lanes: 1})
	p := &production{timeout: 2 * time.Minute, client: cluster.Client(0)}
	if err := p.open(t.Context(), tallytest.Topic); err != nil {
		t.Fatal(err)
	}
	p.input = lineio.NewReader(strings.NewReader(strings.Repeat(strings.Repeat("x", 1e6)+"\n", 24)))
	restart := stopQuorum(t, cluster)
	ctx, interrupt := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- p.run(ctx, func(uint64, tallylog.Position) error { return nil }) }()
	time.Sleep(time.Second) // for the buffer to fill, though the outcome must be the same before that
	interrupt()
	restart()
	err, appended := <-ended, 0
	for _, err := range p.client.Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}) {
		if appended++; err != nil {
			t.Fatal(err)
		}
	}
	if want := fmt.Sprintf("interrupted: nothing after line %d was", appended); exitCode(err) != exitFailed || !strings.HasPrefix(fmt.Sprint(err), want) {
		t.Errorf("after %d lines: exit code %d, and %v", appended, exitCode(err), err)
	}
}

func stopQuorum(t *testing.T, cluster *tallytest.Cluster) (restart func()) {
	for member := range 2 {
		if err := cluster.StopBroker(member); err != nil {
			t.Fatal(err)
		}
	}
	return func() {
		cluster.StartBroker(0)
		cluster.StartBroker(1)
	}
}
