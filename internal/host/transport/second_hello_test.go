package transport_test

import (
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// helloWith is the record of a TLS 1.3 hello that offers X25519, with these key shares.
func helloWith(shares []byte) []byte {
	sized := func(b []byte) []byte { return append([]byte{byte(len(b) >> 8), byte(len(b))}, b...) }
	extensions := slices.Concat(
		[]byte{0, 43, 0, 3, 2, 3, 4},          // versions
		[]byte{0, 10, 0, 4, 0, 2, 0, 29},      // groups
		[]byte{0, 13, 0, 6, 0, 4, 8, 7, 4, 3}, // signatures
		[]byte{0, 51}, sized(sized(shares)),
	)
	body := slices.Concat([]byte{3, 3}, make([]byte, 32), []byte{0, 0, 2, 0x13, 1, 1, 0}, sized(extensions))
	return slices.Concat([]byte{22, 3, 3}, sized(slices.Concat([]byte{1, 0}, sized(body))))
}

// A hello with no key makes the server ask for another. If that came with the first, the server signs without reading again.
func TestAStrangerThatSendsTwoHellosAtOnceWaitsItsTurn(t *testing.T) {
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
		server := transport.NewTLS(transport.TLSConfig{Trust: identity.NewTrust(keys.Cluster), Credential: slow.Current, Listener: listener})
		t.Cleanup(server.Close)
		server.Serve(startLoop(t), channel, func(transport.Conn) transport.Handler { return transport.Handler{} })

		hellos := slices.Concat(helloWith(nil), helloWith(slices.Concat([]byte{0, 29, 0, 32, 9}, make([]byte, 31))))
		half := max(1, runtime.GOMAXPROCS(0)/2)
		for i := range 10 * half {
			conn, err := listener.dialFrom(fmt.Sprintf("127.1.%d.%d", i/256, i%256))(t.Context(), "tcp", "127.0.0.3:1")
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = conn.Close() })
			go func() {
				_, _ = conn.Write(hellos)
				_, _ = io.Copy(io.Discard, conn)
			}()
		}
		if synctest.Wait(); busy.Load() != int64(half) {
			t.Errorf("strangers have %d handshakes in their costly part, want %d", busy.Load(), half)
		}
	})
}
