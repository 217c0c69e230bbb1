package config_test

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/member"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func lay(t testing.TB) devnet.Dir {
	dir := devnet.Dir(t.TempDir())
	check(t, dir.Lay(devnet.Spec{Terms: devnet.DefaultTerms(8), Brokers: devnet.Loopback(7400, 4), Relays: devnet.Loopback(7500, 5)}))
	return dir
}

func rewrite(t *testing.T, path string, edit func(string) string) {
	text, err := os.ReadFile(path)
	check(t, err)
	check(t, os.WriteFile(path, []byte(edit(string(text))), 0))
}

func TestLaidOutFilesLoad(t *testing.T) {
	dir := lay(t)
	profile, err := config.LoadProfile(dir.Profile())
	check(t, err)
	broker, err := config.LoadBroker(dir.Broker(2))
	check(t, err)
	relay, err := config.LoadRelay(dir.Relay(4))
	check(t, err)
	if profile.Credential.Peer.Roles != identity.Clients || len(profile.Approvers) != 3 || profile.Cluster.ID != broker.Cluster.ID {
		t.Errorf("profile: %+v", profile)
	}
	if broker.Listen != "127.0.0.1:7402" || broker.Credential.Member != 2 || broker.Data != filepath.Join(dir.Member(2), "data") {
		t.Errorf("broker: %+v", broker)
	}
	if relay.Listen != "127.0.0.1:7504" || relay.Credential.Member != 0 {
		t.Errorf("relay: %+v", relay)
	}
}

func TestFilesSavedOnWindowsLoad(t *testing.T) {
	dir := lay(t)
	for _, name := range []string{"broker.toml", "cluster.toml", "broker.crt", "broker.key"} {
		rewrite(t, filepath.Join(dir.Member(0), name), func(s string) string {
			return "\ufeff" + strings.TrimSpace(strings.ReplaceAll(s, "\n", "\r\n"))
		})
	}
	_, err := config.LoadBroker(dir.Broker(0))
	check(t, err)
}

func TestBadSettingsAreNamed(t *testing.T) {
	for _, test := range []struct{ file, old, new, want string }{
		{"broker.toml", "data =", "dta =", `broker.toml:5: unknown setting "dta"`},
		{"broker.toml", "data =", "# data =", `"data" is missing`},
		{"broker.toml", "data =", "cache_bytes = '1,5GB'\ndata =", "is not a size"},
		{"broker.toml", "data =", "cache_bytes = 512\ndata =", "at least 16MiB"},
		{"broker.toml", "'bank-0'", "'bank-9'", `no member "bank-9"`},
		{"broker.toml", "'bank-0'", "'bank-1'", "not from the current CA"},
		{"broker.toml", "broker.key", "client.key", "not the one in the certificate"},
		{"broker.toml", "broker.key", "broker.crt", "holds no PRIVATE KEY"},
		{"broker.toml", "'broker.", "'client.", "not broker"},
		{"cluster.toml", "lanes = 8", "lanes = 9", "not signed by bank-0, bank-1"},
		{"cluster.toml", "member = 'bank-3'", "member = 'bank-2'", "not signed by bank-3:"},
		{"cluster.toml", "'3s'", "3", "is not a duration"},
		{"cluster.toml", "format = 1", "format = 2", "format 1, not 2"},
	} {
		dir := lay(t)
		rewrite(t, filepath.Join(dir.Member(0), test.file), func(s string) string { return strings.ReplaceAll(s, test.old, test.new) })
		if _, err := config.LoadBroker(dir.Broker(0)); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("with %s: got %v, want %q", test.new, err, test.want)
		}
	}
}

func TestKeyThatOthersCanReadIsRefused(t *testing.T) {
	dir := lay(t)
	check(t, os.Chmod(filepath.Join(dir.Member(0), "broker.key"), 0o640))
	if _, err := config.LoadBroker(dir.Broker(0)); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("got %v", err)
	}
}

func TestExpiryIsWarnedOfAndRenewalNeedsNoRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := lay(t)
		profile, err := config.LoadProfile(dir.Profile())
		check(t, err)
		folder, err := member.Open(dir.Member(0))
		check(t, err)
		time.Sleep(member.DefaultValidity - config.ExpiryWarning - time.Minute)

		var log bytes.Buffer
		logged := func(after time.Duration) string {
			ctx, cancel := context.WithTimeout(t.Context(), after)
			defer cancel()
			log.Reset()
			profile.KeepRenewed(ctx, slog.New(slog.NewTextHandler(&log, nil)))
			return log.String()
		}
		if got := logged(50 * time.Second); got != "" {
			t.Errorf("warned too early: %s", got)
		}
		if got := logged(time.Minute); strings.Count(got, "expires soon") != 1 {
			t.Errorf("want one warning, got: %s", got)
		}
		renewed, err := folder.Renew(profile.CertificatePath, member.DefaultValidity)
		check(t, err)
		if got := logged(time.Minute); strings.Contains(got, "WARN") {
			t.Errorf("warned after the renewal: %s", got)
		}
		request, err := profile.Credential.SignRequest(profile.Cluster, &wire.Request{})
		check(t, err)
		if request.Peer.Serial != renewed.Serial {
			t.Error("requests still carry the old certificate")
		}
	})
}

func FuzzLoadCluster(f *testing.F) {
	dir := lay(f)
	want, err := config.LoadCluster(dir.Cluster())
	check(f, err)
	text, err := os.ReadFile(dir.Cluster())
	check(f, err)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		path := filepath.Join(t.TempDir(), "cluster.toml")
		check(t, os.WriteFile(path, text, config.Public))
		if got, err := config.LoadCluster(path); err == nil && got.Genesis.Config.Name != want.Genesis.Config.Name {
			t.Errorf("loaded a cluster that nobody signed: %v", got.Genesis.Config)
		}
	})
}

func TestMetricsAreOnLoopbackUnlessAHostIsNamed(t *testing.T) {
	path := lay(t).Relay(0)
	const refused = "refused"
	for setting, want := range map[string]string{
		"": "127.0.0.1:7550", ":9400": "127.0.0.1:9400", "0.0.0.0:9400": "0.0.0.0:9400", "off": "",
		"9400": refused, ":0": refused, "localhost:http": refused,
	} {
		rewrite(t, path, func(text string) string {
			text, _, _ = strings.Cut(text, "metrics =")
			return text + "metrics = '" + setting + "'\nlisten = '0.0.0.0:7500'\n"
		})
		relay, err := config.LoadRelay(path)
		if want == refused && (err == nil || !strings.Contains(err.Error(), "metrics must be")) ||
			want != refused && (err != nil || relay.Metrics.Address != want) {
			t.Errorf("%q gave %+v, %v", setting, relay, err)
		}
	}
}

func FuzzReadUsers(f *testing.F) {
	f.Add([]byte("[ann]\npassword = \"0123456789abcdef0123\"\nprofile = \"ann.toml\"\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		path := filepath.Join(t.TempDir(), "users.toml")
		check(t, os.WriteFile(path, text, 0o600))
		users, _ := config.ReadUsers(path)
		for name, u := range users {
			if identity.CheckName("its", name) != nil || u.Password == "" || !filepath.IsAbs(u.Profile) {
				t.Errorf("user %q is %+v", name, u)
			}
		}
	})
}
