package tallylog_test

import (
	"crypto"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

// hidden shows no secret, as a hardware module does.
type hidden struct{ crypto.Signer }

func TestAClientWorksAndRenewsWithCredentialsFromMemory(t *testing.T) {
	private := tallylog.TopicConfig{Name: "salaries", Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-1"}}
	cluster, ctx := tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{private}}), t.Context()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	folder, err := member.Open(filepath.Dir(cluster.Profile(1)))
	check(err)
	read := func(name string) []byte {
		text, err := os.ReadFile(folder.Path(name))
		check(err)
		return text
	}
	_, err = folder.Issue(identity.Peer{Name: "app", Roles: identity.Producer | identity.Reader}, member.DefaultValidity, folder.Identity("app"))
	check(err)
	key, err := config.ReadKey(folder.Path("app.key"))
	check(errors.Join(err, os.Remove(folder.Path("app.key"))))
	credentials := tallylog.Credentials{ClusterFile: read("cluster.toml"), Member: "bank-1", Certificate: read("app.crt"), Signer: hidden{key}}

	for name, spoil := range map[string]func(*tallylog.Credentials){
		"no signer":           func(c *tallylog.Credentials) { c.Signer = nil },
		"another member":      func(c *tallylog.Credentials) { c.Member = "bank-2" },
		"another certificate": func(c *tallylog.Credentials) { c.Certificate = read("client.crt") },
		"a path for a text":   func(c *tallylog.Credentials) { c.ReadingKeys = []byte("reading.key") },
	} {
		spoilt := credentials
		spoil(&spoilt)
		if _, err := tallylog.DialWith(ctx, spoilt); !errors.Is(err, tallylog.ErrInvalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}

	client, err := tallylog.DialWith(ctx, credentials)
	check(err)
	defer func() { check(client.Close()) }()
	producer, err := client.OpenProducer(ctx, "")
	check(err)

	_, err = folder.Renew(folder.Path("app.crt"), 2*member.DefaultValidity)
	check(err)
	credentials.Certificate, err = config.ReadCertificate(folder.Path("app.crt"))
	credentials.ReadingKeys = read("reading.key")
	check(errors.Join(err, client.Renew(credentials)))
	credentials.ReadingKeys = nil // which takes none away
	check(client.Renew(credentials))
	_, err = producer.Send(ctx, nil, tallylog.Event{Topic: "salaries", Value: []byte("9000")})
	check(errors.Join(err, producer.Close(ctx)))
	var values []string
	for event, err := range client.Read(ctx, tallylog.Span{Topic: "salaries", UntilEnd: true}) {
		check(err)
		values = append(values, string(event.Value))
	}
	if !slices.Equal(values, []string{"9000"}) {
		t.Errorf("read %q", values)
	}

	credentials.Certificate = read("client.crt")
	credentials.Signer, err = config.ReadKey(folder.Path("client.key"))
	check(err)
	if err := client.Renew(credentials); !errors.Is(err, tallylog.ErrInvalid) {
		t.Errorf("renewing with another key gave %v", err)
	}
}

func TestARevokedClientIsToldWhyItCannotOpenAProducer(t *testing.T) {
	t.Parallel()
	cluster, ctx := tallytest.New(t, tallytest.Config{}), t.Context()
	folder, err := member.Open(filepath.Dir(cluster.Profile(1)))
	must(t, err)
	holder, err := folder.Issue(identity.Peer{Name: "app", Roles: identity.Producer}, member.DefaultValidity, folder.Identity("app"))
	must(t, err)
	must(t, cluster.Client(1).Admin().Revoke(ctx, holder.Serial.String()))
	client, err := tallylog.Dial(ctx, folder.Path("app.toml"))
	must(t, err)
	defer func() { must(t, client.Close()) }()
	awaitDenial(t, client)
	if _, err := client.OpenProducer(ctx, ""); !errors.Is(err, tallylog.ErrDenied) || !errors.Is(err, tallylog.ErrRefused) {
		t.Errorf("got %v", err)
	}
}
