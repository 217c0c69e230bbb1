package kafka

import (
	"cmp"
	"crypto/x509"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/internal/host/account"
	"github.com/tallyway/tallylog/internal/kafka/consumer"
	"github.com/tallyway/tallylog/internal/kafka/quirks"
)

// caller has a process only for a shared id, since a proxy may spread one client's connections among several.
func (c call) caller() consumer.Caller {
	caller := consumer.Caller{Origin: c.origin, ClientID: c.clientID}
	if c.Has(quirks.SharedID) {
		caller.Process = c.process()
	}
	return caller
}

func (c *conn) findProcess() account.Process {
	if secure, ok := c.socket.(secureConn); ok {
		return account.ProcessOf(c.link, secure.tcp)
	}
	return account.ProcessOf(c.link, c.socket)
}

// checkCaller refuses a consumer if nothing that its fetches say is its own, since it could commit what others were sent.
func (c call) checkCaller() error {
	if c.Has(quirks.SharedID) && c.process() == account.Unknown {
		return fmt.Errorf("give this program a client.id of its own: the gateway cannot tell its fetches from those of others that are named %q: %w",
			c.clientID, kerr.GroupAuthorizationFailed)
	}
	return nil
}

// namesOf returns all that a certificate names. Its key would not do, since a renewal can change that between a consumer's connections.
func namesOf(c *x509.Certificate) string {
	return fmt.Sprint(c.Subject, c.DNSNames, c.URIs, c.EmailAddresses, c.IPAddresses)
}

// noteSoftware takes the name that most clients give in a connection's first request.
func (c *conn) noteSoftware(q *kmsg.ApiVersionsRequest, body []byte) {
	if q.Version >= 0 && q.Version <= q.MaxVersion() && c.decode(q, body) == nil {
		c.givenName, c.givenVersion = cmp.Or(c.givenName, q.ClientSoftwareName), cmp.Or(c.givenVersion, q.ClientSoftwareVersion)
	}
}
