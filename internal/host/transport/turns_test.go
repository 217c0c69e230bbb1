package transport_test

import (
	"crypto"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// slowSigner stands for the costly part of a handshake, and counts those that are in it.
type slowSigner struct {
	crypto.Signer
	busy *atomic.Int64
}

const signingTime = 10 * time.Millisecond

func (s slowSigner) Sign(r io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	s.busy.Add(1)
	defer s.busy.Add(-1)
	time.Sleep(signingTime)
	return s.Signer.Sign(r, message, opts)
}

func TestAnOutsiderWithManyAddressesLeavesHalfTheProcessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys, listener := identitytest.New(4, 1), &pipes{accepted: make(chan net.Conn), closed: make(chan struct{})}
		t.Cleanup(func() { time.Sleep(time.Minute) })
		listener.up.Store(true)
		var busy atomic.Int64
		own := keys.Credential(0, identity.Broker)
		slow, err := identity.NewCredential(keys.Cluster, 0, own.Certificate, slowSigner{own.Signer, &busy})
		if err != nil {
			t.Fatal(err)
		}
		server, l := transport.NewTLS(transport.TLSConfig{Trust: identity.NewTrust(keys.Cluster), Credential: slow.Current, Listener: listener}), startLoop(t)
		t.Cleanup(server.Close)
		server.Serve(l, channel, func(transport.Conn) transport.Handler { return transport.Handler{} })
		dial := func(from string, as *identity.Credential) <-chan error {
			network, ended := transport.NewTLS(transport.TLSConfig{Trust: identity.NewTrust(keys.Cluster), Credential: as.Current, Dial: listener.dialFrom(from)}), make(chan error, 1)
			t.Cleanup(network.Close)
			network.Dial(l, channel, transport.Target{Address: "127.0.0.3:1"}, func(transport.Conn) transport.Handler {
				ended <- nil
				return transport.Handler{}
			}, func(err error) { ended <- err })
			return ended
		}
		worker, outsider := keys.Credential(2, identity.Worker), identitytest.New(4, 2).Credential(2, identity.Worker)
		if err := <-dial("127.0.0.1", worker); err != nil {
			t.Fatal(err)
		}

		half := max(1, runtime.GOMAXPROCS(0)/2)
		for i := range 10 * half {
			dial(fmt.Sprintf("127.1.%d.%d", i/256, i%256), outsider)
		}
		if synctest.Wait(); busy.Load() > int64(half) {
			t.Errorf("strangers have %d handshakes in their costly part, want at most %d", busy.Load(), half)
		}
		allowed := signingTime
		if half == 1 {
			allowed += time.Millisecond // the only turn pauses after its own signature. To wait for a stranger's would take ten times that
		}
		began, newcomer := time.Now(), dial("127.0.0.2", worker)
		if err := <-dial("127.0.0.1", worker); err != nil || time.Since(began) > allowed {
			t.Errorf("the known host waited %v: %v", time.Since(began), err)
		}
		if err := <-newcomer; err != nil {
			t.Errorf("the new host: %v", err)
		}
	})
}
