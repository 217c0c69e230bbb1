package transport

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
)

// The frame takes over three times frameTimeout.
func TestAFrameWhoseBytesKeepComingIsWaitedForAndShowsStrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieces = 100
		broker := identitytest.New(4, 1).Credential(0, identity.Broker)
		near, far := net.Pipe()
		sender, receiver := &tlsConn{socket: &socket{Conn: near}}, &tlsConn{socket: &socket{Conn: far}}
		defer sender.socket.close()
		certificate := tls.Certificate{Certificate: [][]byte{broker.Certificate}, PrivateKey: broker.Signer}
		sender.tls = secure(sender.socket, tls.Server, &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true})
		receiver.tls = secure(receiver.socket, tls.Client, &tls.Config{InsecureSkipVerify: true})
		go func() {
			_, _ = sender.tls.Write(make([]byte, pieces*recordSize))
			for range pieces {
				time.Sleep(time.Second)
				_, _ = sender.tls.Write(make([]byte, recordSize))
			}
		}()
		if _, err := receiver.readFrame(make([]byte, pieces*recordSize), 0); err != nil || !receiver.Strain().Until.IsZero() {
			t.Fatalf("a quick frame gave %v, and strain until %v", err, receiver.Strain().Until)
		}
		if _, err := receiver.readFrame(make([]byte, pieces*recordSize), 0); err != nil || !receiver.Strain().Until.Equal(time.Now().Add(StrainLasts)) {
			t.Errorf("a slow frame gave %v, and strain until %v", err, receiver.Strain().Until)
		}
		if synctest.Wait(); sender.Taken() < 2*pieces*recordSize {
			t.Errorf("only %d bytes count as taken", sender.Taken())
		}
	})
}
