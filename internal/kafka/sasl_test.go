package kafka_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"testing"

	"github.com/IBM/sarama"
	kafkago "github.com/segmentio/kafka-go"
	kafkagoplain "github.com/segmentio/kafka-go/sasl/plain"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/kafka"
	"github.com/tallyway/tallylog/internal/kafka/pool"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// withUsers gives each the password NAME-secret.
func withUsers(r *rig) {
	r.config.Users = map[string]kafka.User{}
	for name, roles := range map[string]identity.Roles{"sender": identity.Producer, "settler": identity.Worker, "admin": identity.Worker | identity.Admin} {
		as := *r
		as.roles = roles
		clients := must(pool.Dial(as.connect()))(r)
		r.Cleanup(clients.Close)
		r.config.Users[name] = kafka.User{Password: name + "-secret", Clients: clients}
	}
}

func signedInAs(name string) kgo.Opt {
	return kgo.SASL(plain.Auth{User: name, Pass: name + "-secret"}.AsMechanism())
}

func TestEachUserHasOnlyItsProfilesRoles(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, withUsers)
		must(0, r.franz(signedInAs("sender")).ProduceSync(t.Context(), kgo.StringRecord("a")).FirstErr())(t)
		if err := r.franz(signedInAs("settler")).ProduceSync(t.Context(), kgo.StringRecord("b")).FirstErr(); !errors.Is(err, kerr.TopicAuthorizationFailed) {
			t.Errorf("the settler's send got %v", err)
		}
		r.wantStored("a")
		sender := r.franz(signedInAs("sender"), kgo.ConsumerGroup(group), kgo.ConsumeTopics(topic))
		if err := sender.PollFetches(t.Context()).Err(); !errors.Is(err, kerr.GroupAuthorizationFailed) {
			t.Errorf("the sender's join got %v", err)
		}
		sender.Close()
		settler := r.franz(signedInAs("settler"), kgo.ConsumerGroup(group), kgo.ConsumeTopics(topic))
		must(0, settler.CommitRecords(t.Context(), settler.PollFetches(t.Context()).Records()...))(t)
		if r.wantCommitted(1); r.metric("consumers") != 1 {
			t.Errorf("it counts %v consumers", r.metric("consumers"))
		}
	})
}

func TestClientThatIsNoUserIsHungUpOn(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		var log logged
		r := newRig(t, tallytest.Config{}, withUsers, log.instead)
		unanswered := func(w *wire, request kmsg.Request) {
			t.Helper()
			_, _ = w.Write(w.format.AppendRequest(nil, request, 1)) // it may be closed already
			if _, err := w.frame(); err == nil {
				t.Errorf("%s was answered", kmsg.NameForKey(request.Key()))
			}
		}
		signIn := func(text string) kmsg.Request { return &kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte(text)} }
		for _, request := range []kmsg.Request{produceRequest(-1, 0, -1, "a"), &kmsg.MetadataRequest{}, signIn(string(make([]byte, 5000)))} {
			unanswered(r.dial("c"), request)
		}
		for _, text := range []string{"", "\x00nobody\x00", "\x00sender\x00settler-secret", "settler\x00sender\x00sender-secret"} {
			w := r.dial("c")
			wantCode(t, ask[*kmsg.SASLAuthenticateResponse](w, signIn(text)).ErrorCode, kerr.SaslAuthenticationFailed)
			unanswered(w, signIn("\x00sender\x00sender-secret"))
		}
		wantCode(t, ask[*kmsg.SASLHandshakeResponse](r.dial("c"), &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "GSSAPI"}).ErrorCode, kerr.UnsupportedSaslMechanism)
		if r.wantStored(); !log.has("must sign in") || log.has("-secret") {
			t.Error("the log lacks the reason, or has a password")
		}
	})
}

func TestUsersOverTLSNeedNoCertificate(t *testing.T) {
	t.Parallel()
	files, own := selfSigned(t)
	files.ClientCA = ""
	r := newRig(t, tallytest.Config{}, withUsers, func(r *rig) { r.tls = files })
	secure := &tls.Config{RootCAs: x509.NewCertPool()}
	secure.RootCAs.AddCert(own.Leaf)
	must(0, r.franz(kgo.DialTLSConfig(secure), signedInAs("sender")).ProduceSync(t.Context(), kgo.StringRecord("a")).FirstErr())(t)
	r.wantStored("a")

	config := sarama.NewConfig()
	config.Net.TLS.Enable, config.Net.TLS.Config = true, secure
	config.Net.SASL.Enable, config.Net.SASL.User, config.Net.SASL.Password = true, "sender", "sender-secret"
	must(0, must(sarama.NewClient([]string{r.address}, config))(t).Close())(t)
	dialer := kafkago.Dialer{TLS: secure, SASLMechanism: kafkagoplain.Mechanism{Username: "sender", Password: "sender-secret"}}
	must(dialer.LookupPartitions(t.Context(), "tcp", r.address, topic))(t)

	if r.beside(func(r *rig) { r.config.Users = nil }).franz(kgo.DialTLSConfig(secure)).Ping(t.Context()) == nil {
		t.Error("a client got in with neither a certificate nor a password")
	}
	if r.beside(func(r *rig) { r.tls.ClientCA = files.Certificate }).franz(kgo.DialTLSConfig(secure), signedInAs("sender")).Ping(t.Context()) == nil {
		t.Error("a password stood in for a certificate")
	}
}

func TestUserWhoNeverSawADeletedGroupDoesNotMakeItAgain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{}, withUsers, makingGroups)
		as := func(name string) *wire {
			w := r.dial("c")
			signIn := &kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00" + name + "\x00" + name + "-secret")}
			wantCode(t, ask[*kmsg.SASLAuthenticateResponse](w, signIn).ErrorCode, nil)
			return w
		}
		as("settler").listGroups()
		r.propose(tallylog.DeleteGroup(group))
		wantCode(t, ask[*kmsg.JoinGroupResponse](as("admin"), joinRequest(group, "", topic, nil)).ErrorCode, kerr.InvalidGroupID)
	})
}
