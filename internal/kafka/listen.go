package kafka

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// TLSFiles are PEM files. Clients need a certificate from ClientCA, which only a gateway with users can do without.
// The zero value is no TLS.
type TLSFiles struct{ Certificate, Key, ClientCA string }

// Listen opens a gateway's port. Without TLS it refuses any address but loopback.
func Listen(address string, files TLSFiles) (net.Listener, error) {
	if files != (TLSFiles{}) {
		secure, err := files.load()
		if err != nil {
			return nil, err
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return nil, err
		}
		return &secureListener{Listener: listener, files: files, config: secure, reloads: rate.Sometimes{Interval: reloadEvery}}, nil
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("%s is not a loopback address, and the gateway holds the member's key: "+
			"listen on 127.0.0.1, or pass --tls-cert and --tls-key, with --tls-client-ca or --users", address)
	}
	return net.Listen("tcp", resolved.String())
}

func (f TLSFiles) load() (*tls.Config, error) {
	certificate, certificateErr := config.ReadPEM(f.Certificate)
	key, keyErr := config.ReadPEM(f.Key)
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return nil, err
	}
	own, err := tls.X509KeyPair(certificate, key)
	if err != nil {
		return nil, fmt.Errorf("the gateway's certificate: %w", err)
	}
	secure := &tls.Config{Certificates: []tls.Certificate{own}, MinVersion: tls.VersionTLS13}
	if f.ClientCA != "" {
		secure.ClientAuth = tls.RequireAndVerifyClientCert
		secure.ClientCAs, err = config.ReadAuthorities(f.ClientCA)
	}
	if err != nil {
		return nil, err
	}
	return secure, nil
}

// reloadEvery is the least time between readings of the files, so that they can be renewed while running.
const reloadEvery = time.Second

// maxHandshakeBytes has room for a chain of RSA certificates. TLS would take 256 KiB from a stranger, and parse it into fifty times that.
const maxHandshakeBytes = 16 << 10

// secureListener's connections know the gateway's certificate. One goroutine accepts them.
type secureListener struct {
	net.Listener
	files   TLSFiles
	config  *tls.Config // from the last files that were sound
	reloads rate.Sometimes
}

type secureConn struct {
	*tls.Conn
	tcp  net.Conn
	lift func() // ends the bound on the handshake's bytes
	own  *x509.Certificate
	// stale is why the files were not taken up for this connection.
	stale error
}

func (l *secureListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	var stale error
	l.reloads.Do(func() {
		var renewed *tls.Config
		renewed, stale = l.files.load()
		l.config = cmp.Or(renewed, l.config)
	})
	rationed, lift := transport.Ration(socket, maxHandshakeBytes)
	return secureConn{tls.Server(rationed, l.config), socket, lift, l.config.Certificates[0].Leaf, stale}, nil
}

// hostFor returns the host to advertise to a client that reached an IP address. It must
// be one that the certificate names, or the client could not dial it.
func (c secureConn) hostFor(ip string) string {
	if named := c.ConnectionState().ServerName; named != "" || c.own.VerifyHostname(ip) == nil {
		return cmp.Or(named, ip)
	}
	// Java names a host only if it has a dot, so this one had none.
	for _, name := range c.own.DNSNames {
		if !strings.Contains(name, ".") && (name != "localhost" || net.ParseIP(ip).IsLoopback()) {
			return name
		}
	}
	return ip
}

// address is as Kafka's answers give it.
type address struct {
	host string
	port int32
}

func parseAddress(text string) (address, error) {
	host, digits, err := net.SplitHostPort(text)
	port, _ := strconv.ParseUint(digits, 10, 32)
	if err != nil || host == "" || port == 0 || port > 65535 {
		return address{}, fmt.Errorf("%q is not HOST:PORT", text)
	}
	return address{host, int32(port)}, nil
}
