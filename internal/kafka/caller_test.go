package kafka_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// dialFromAnotherProcess has a shell open the socket and pass the bytes on.
func (r *rig) dialFromAnotherProcess(clientID string) *wire {
	near, far := net.Pipe()
	shell := exec.Command("bash", "-c", "exec 3<>/dev/tcp/"+strings.Replace(r.address, ":", "/", 1)+"; cat <&3 & cat >&3; kill $!; true")
	shell.Stdin, shell.Stdout = far, far
	must(0, shell.Start())(r)
	r.Cleanup(func() { must(0, errors.Join(near.Close(), shell.Wait()))(r) })
	return &wire{r.TB, near, kmsg.NewRequestFormatter(kmsg.FormatterClientID(clientID))}
}

func TestAnotherProgramsFetchesDoNotCountForAConsumerWithItsClientID(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	r.fill(0, make([]tallylog.Event, 2)...)
	c := r.join("rdkafka", group)
	r.dialFromAnotherProcess("rdkafka").one(0)
	c.none(1)
	wantCode(t, c.commit(2), kerr.RebalanceInProgress)
	r.wantCommitted(0)
}

func TestAConsumerOnAnotherMachineNeedsAClientIDOfItsOwn(t *testing.T) {
	t.Parallel()
	var log logged
	r := newRig(t, tallytest.Config{Lanes: 1}, log.instead)
	r.fill(0, tallylog.Event{})
	// The gateway looks for a process only at the first request that needs it.
	afar := func(clientID string) *wire {
		r.answers.afar.Store(false)
		defer r.answers.afar.Store(true)
		w := r.dial(clientID)
		w.greet()
		return w
	}
	w := afar("rdkafka")
	wantCode(t, ask[*kmsg.JoinGroupResponse](w, joinRequest(group, "", topic, nil)).ErrorCode, kerr.GroupAuthorizationFailed)
	if w.one(0); !log.has("a client.id of its own") {
		t.Error("the log does not say what to do")
	}
	(&classic{wire: afar("settler"), group: group}).awaitLanes()
}

func TestCertificatesOfOneSubjectWithOtherNamesAreOtherCallers(t *testing.T) {
	t.Parallel()
	files, settler := selfSigned(t, "settler")
	other, audit := selfSigned(t, "audit")
	files.ClientCA = filepath.Join(t.TempDir(), "both.pem")
	must(0, os.WriteFile(files.ClientCA, append(must(os.ReadFile(files.Certificate))(t), must(os.ReadFile(other.Certificate))(t)...), 0o600))(t)
	r, roots := newRig(t, tallytest.Config{Lanes: 1}, quietly, func(r *rig) { r.tls = files }), x509.NewCertPool()
	roots.AddCert(settler.Leaf)
	dial := func(own tls.Certificate) *wire {
		w := r.dial("same")
		w.Conn = tls.Client(w.Conn, &tls.Config{ServerName: "settler", RootCAs: roots, Certificates: []tls.Certificate{own}})
		return w
	}
	r.fill(0, make([]tallylog.Event, 2)...)
	c := &classic{wire: dial(settler), group: group}
	c.awaitLanes()
	dial(audit).one(0)
	c.none(1)
	wantCode(t, c.commit(2), kerr.RebalanceInProgress)
}

func TestAConsumerWithItsOwnClientIDWorksThroughAProxyThatForks(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, tallylog.Event{})
	c := r.join("settler", group)
	r.dialFromAnotherProcess("settler").one(0)
	wantCode(t, c.commit(1), nil)
}

func TestACallerWorksInOneGroupOfATopicAtATime(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		var log logged
		all := []string{"*"}
		r := newRig(t, tallytest.Config{Lanes: 1, Groups: []tallylog.GroupConfig{{Name: "audit", Topic: topic, Members: all}}}, log.instead)
		r.fill(0, make([]tallylog.Event, 2)...)
		first := r.join("same", group)
		first.one(0)
		if wantCode(t, r.dial("same").joinAs("audit"), kerr.GroupAuthorizationFailed); !log.has("a client.id of its own") {
			t.Error("the log does not say what to do")
		}
		beat := &kmsg.ConsumerGroupHeartbeatRequest{Group: "audit", SubscribedTopicNames: []string{topic}}
		if answer := ask[*kmsg.ConsumerGroupHeartbeatResponse](r.dial("same"), beat); answer.ErrorCode == 0 || !strings.Contains(*answer.ErrorMessage, "client.id") {
			t.Errorf("under KIP-848 it is told %+v", answer)
		}
		wantCode(t, first.commit(1), nil)

		r.propose(tallylog.CreateTopic(tallylog.TopicConfig{Name: "other", Lanes: 1, Readers: all, Writers: all}))
		r.propose(tallylog.CreateGroup(tallylog.GroupConfig{Name: "elsewhere", Topic: "other", Members: all}, nil))
		wantCode(t, ask[*kmsg.JoinGroupResponse](r.dial("same"), joinRequest("elsewhere", "", "other", nil)).ErrorCode, nil)

		must(0, first.Close())(t) // as when its program is killed, and started for another group
		time.Sleep(100 * time.Millisecond)
		wantCode(t, r.dial("same").joinAs("audit"), kerr.CoordinatorLoadInProgress)
		time.Sleep(5 * time.Second)
		r.join("same", "audit").one(0)
	})
}

func TestNoOtherGroupHoldsUpAConsumerWithItsOwnClientID(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := endedRig(t)
		r.propose(tallylog.CreateGroup(tallylog.GroupConfig{Name: "live", Topic: topic, Members: []string{"*"}}, []uint64{0}))
		r.propose(tallylog.RejectEvent(group, tallylog.Position{}, "fraud"))
		ending, live := r.join("ending", group), r.join("live", "live")
		eventually(t, "the group has passed it", func() bool { return r.group().Lanes[0].Committed == 1 })
		for offset := range int64(6) {
			live.one(offset)
		}
		ending.one(1)
		wantCode(t, ending.commit(2), nil)
		wantCode(t, live.commit(6), nil)
	})
}
