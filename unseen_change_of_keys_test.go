package tallylog_test

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAClientThatNeverSawAChangeOfKeysTakesNoEventFromTheOldOnes(t *testing.T) {
	known.Bug(t)
	_ = wantNoEvent(t, dialAll(t, serveWithReplacedKey(t, false)), 10*time.Second)
}

// Such a client may have seen the change before, and cannot know.
func TestAClientThatCanKeepNoFileTakesNoEventFromReplacedKeys(t *testing.T) {
	t.Parallel()
	err := wantNoEvent(t, dialFromMemory(t, serveWithReplacedKey(t, false).MemberProfile(0)), 3*time.Second)
	if err == nil || !strings.Contains(err.Error(), "keep no file") {
		t.Errorf("the read ended with %v", err)
	}
}

// Member 1's folder is from before the change, so its broker is an honest one that missed it, and truly knows of none.
func TestAClientThatCanKeepNoFileIsNotMisledBesideABrokerThatIsBehind(t *testing.T) {
	known.Bug(t)
	_ = wantNoEvent(t, dialFromMemory(t, serveWithReplacedKey(t, true).MemberProfile(0)), 10*time.Second)
}

func TestAClientThatCanKeepNoFileFollowsAChangeOfKeysAndGoesOn(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{Lanes: 2})
	credentials := credentialsOf(t, cluster.Profile(0))
	replaceLastMember(t, cluster)
	c, err := tallylog.DialWith(t.Context(), credentials)
	must(t, err)
	defer func() { must(t, c.Close()) }()
	appendPayments(t, c, 2, 0, 1)
	settle(t, c, 1)
}

func credentialsOf(t *testing.T, path string) tallylog.Credentials {
	profile, err := config.LoadProfile(path)
	must(t, err)
	var file config.ProfileFile
	must(t, config.Read(path, &file))
	credentials := tallylog.Credentials{Member: profile.Cluster.Member(profile.Credential.Member).GetName(), Fingerprint: profile.Cluster.ID.String()}
	credentials.ClusterFile, err = os.ReadFile(config.Beside(path, file.Cluster))
	must(t, err)
	credentials.Certificate, err = os.ReadFile(profile.CertificatePath)
	must(t, err)
	credentials.Signer, err = config.ReadKey(config.Beside(path, file.Key))
	must(t, err)
	return credentials
}

func dialFromMemory(t *testing.T, profile string) *tallylog.Client {
	c, err := tallylog.DialWith(t.Context(), credentialsOf(t, profile))
	must(t, err)
	t.Cleanup(func() { must(t, c.Close()) })
	return c
}

// serveWithReplacedKey has member 2 lie with the key that member 3 replaced. They serve an event that the cluster never had.
// With behind, member 1 goes on running, and hears only from those two.
func serveWithReplacedKey(t *testing.T, behind bool) devnet.Dir {
	port, ports, err := devnet.ClaimPorts()
	must(t, err)
	t.Cleanup(func() { must(t, ports.Close()) })
	genuine, stolen := devnet.Dir(t.TempDir()), devnet.Dir(filepath.Join(t.TempDir(), "copy"))
	must(t, genuine.Lay(devnet.Spec{Terms: devnet.DefaultTerms(1), Brokers: devnet.Loopback(port, 4)}))
	must(t, exec.CommandContext(t.Context(), "cp", "-a", string(genuine), string(stolen)).Run())
	run := func(dir devnet.Dir, members ...int) (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		for _, m := range members {
			settings, err := config.LoadBroker(dir.Broker(m))
			must(t, err)
			must(t, server.CreateData(settings))
			running.Go(func() { _ = server.RunBroker(ctx, settings, slog.New(slog.DiscardHandler)) })
		}
		return func() {
			cancel()
			running.Wait()
		}
	}

	stop := run(genuine, 0, 1, 2, 3)
	fresh, err := member.Create(t.TempDir(), config.Card{Name: "bank-3", Address: "127.0.0.1:1"}, "")
	must(t, err)
	var card tallylog.Card
	must(t, config.Read(fresh.Path(member.CardFile), &card))
	_, err = dialAll(t, genuine).Admin().Propose(t.Context(), "", tallylog.ReplaceMember(card))
	must(t, err)
	stop()

	// A thief would simply sign the event with its two keys. Honest brokers need a third to get that far.
	t.Cleanup(run(stolen, 2, 3))
	stop = run(stolen, 1)
	appendPayments(t, dialAll(t, stolen), 1, 0, 1)
	if behind {
		t.Cleanup(stop)
	} else {
		stop()
	}
	return stolen
}

// wantNoEvent returns the error with which a read ends.
func wantNoEvent(t *testing.T, c *tallylog.Client, patience time.Duration) (last error) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for record, err := range c.Read(ctx, tallylog.Span{Topic: tallytest.Topic}) {
		if last = err; err == nil {
			t.Fatalf("it took the event %q", record.Value)
		}
	}
	return last
}
