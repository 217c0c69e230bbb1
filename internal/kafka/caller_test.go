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
	c.one(1)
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
	c.one(1)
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

func TestAReaderOfItsCallerDoesNotFillTheGapThatAConsumerLeapt(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.fill(0, make([]tallylog.Event, 2)...)
		c, reader := r.join("same", group), r.dial("same")
		c.one(1)
		reader.one(0)
		reader.one(1)
		wantCode(t, c.skipTo(2), kerr.PolicyViolation)
		r.wantCommitted(0)
	})
}

func TestAReaderOfItsCallerThatIsAheadCostsAConsumerOneCommitAtMost(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.fill(0, make([]tallylog.Event, 3)...)
		c, reader := r.join("same", group), r.dial("same")
		reader.one(1)
		c.one(0)
		wantCode(t, c.commit(1), kerr.RebalanceInProgress)
		c.startAgain()
		reader.one(2)
		c.one(0)
		wantCode(t, c.commit(3), nil)
	})
}

func TestAReaderOfItsCallerThatCameFirstDoesNotFillTheGapThatAConsumerLeaps(t *testing.T) {
	leapAfterAReader(t, true)
}

func TestAReadersLastAnswerDoesNotFillTheGapThatAConsumerOfItsCallerLeaps(t *testing.T) {
	leapAfterAReader(t, false)
}

func leapAfterAReader(t *testing.T, fetchesAgain bool) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.fill(0, make([]tallylog.Event, 3)...)
		c, reader := r.join("same", group), r.dial("same")
		eventually(t, "the reader gets all", func() bool {
			records, _ := reader.fetch(0, 1<<20, fetchWait)
			return len(records) == 3
		})
		if fetchesAgain {
			reader.fetch(3, 1, 0)
		}
		c.one(2)
		wantCode(t, c.skipTo(3), kerr.PolicyViolation)
		r.wantCommitted(0)
	})
}

func TestReadersAmidWhatAConsumerHasFetchedCostItOneCommitInAll(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.fill(0, make([]tallylog.Event, 3)...)
		c := r.join("same", group)
		handle := func() int16 {
			for offset := range int64(3) {
				c.one(offset)
			}
			r.dial("same").one(1)
			return c.commit(3)
		}
		wantCode(t, handle(), kerr.RebalanceInProgress)
		c.startAgain()
		wantCode(t, handle(), nil)
	})
}

func TestAConsumerGoesOnFromAmidAnAnswerThatBrokeOff(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, make([]tallylog.Event, 3)...)
		c := r.join("c", group)
		r.dial("c").fetch(0, 1<<20, patience)
		r.dial("c").one(1)
		wantCode(t, c.commit(2), nil)
	})
}

func TestAReaderThatGoesOnTailingDoesNotFillTheGapThatANewConnectionLeaps(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.fill(0, make([]tallylog.Event, 2)...)
		c, reader := r.join("same", group), r.dial("same")
		reader.one(0)
		r.dial("same").one(1)
		reader.one(1)
		wantCode(t, c.commit(2), kerr.RebalanceInProgress)
	})
}

// librdkafka drops what it has read ahead when it is paused.
func TestAConsumerThatHasCommittedMayGoBackOnANewConnection(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, make([]tallylog.Event, 5)...)
		c, broken := r.join("c", group), r.dial("c")
		for offset := range int64(5) {
			broken.one(offset)
		}
		wantCode(t, c.commit(1), nil)
		r.dial("c").one(2)
		wantCode(t, c.commit(3), nil)
	})
}
