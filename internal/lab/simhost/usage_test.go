package simhost_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestChecksAreChargedToWhereTheyRun(t *testing.T) {
	w, keys := simhost.New(1), identitytest.New(4, 1)
	server := w.Machine("server").Start(identity.NewTrust(keys.Cluster), keys.Credential(0, identity.Broker))
	var last simhost.Step
	server.Network.Serve(server.Loop, channel, func(c transport.Conn) transport.Handler {
		return transport.Handler{Receive: func(transport.Frame) (func(), error) {
			w.Checked(1)
			return func() {
				if step := w.Checked(10); step != w.Checked(10) || step == last || step.Process != server {
					t.Errorf("the step is %+v, after %+v", step, last)
				}
				last = w.Checked(0)
				server.Loop.Go(func() { w.Checked(100) }, func() { c.Send([]byte("a")) })
			}, nil
		}}
	})
	caller := w.Machine("caller").Start(identity.NewTrust(keys.Cluster), keys.Credential(2, identity.Worker))
	caller.Network.Dial(caller.Loop, channel, transport.Target{Address: "server"}, func(c transport.Conn) transport.Handler {
		c.Send([]byte("ab"), []byte("c"))
		c.Send([]byte("d"))
		return transport.Handler{}
	}, func(err error) { t.Error(err) })
	w.RunFor(time.Second)
	w.Checked(1000)
	if u := server.Usage; u.ChecksOnLoops != 40 || u.ChecksOffLoops != 202 {
		t.Errorf("the server spent %+v", u)
	}
	got := *server.Usage.With(simhost.Party{Channel: channel.Name, Member: 2, Calls: true})
	if want := (simhost.Traffic{Frames: 2, Read: 4, Sent: 2, Checks: 2}); got != want {
		t.Errorf("the caller cost %+v, want %+v", got, want)
	}
}

func TestHeldCountsSharedMemoryOnceAndLeavesOutTheHost(t *testing.T) {
	buffer, w := make([]byte, 1<<20), simhost.New(1)
	w.Machine(string(make([]byte, 1<<20)))
	signed := &wire.Signed{Body: buffer[10:20], Signature: make([]byte, 1<<10)}
	if held := simhost.Held(map[int]any{0: buffer, 1: signed, 2: signed, 3: w}); held < 1<<20+1<<10 || held > 1<<20+2<<10 {
		t.Errorf("it counts %d bytes", held)
	}
}
