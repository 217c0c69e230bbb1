package apitest

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	sdk "github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

// A leaked key that was replaced counts beside the f liars for a client that still starts from it.
func TestAClientNeverAgainTrustsAKeyThatItSawReplaced(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		path := filepath.Join(filepath.Dir(cluster.Profile(0)), member.ClusterFile)
		old, err := os.ReadFile(path)
		must(t, err)
		key := replaceMember(t, cluster, "bank-3")

		brief, err := tallylog.Dial(t.Context(), cluster.Profile(0), madeup.Dialer(t))
		must(t, err)
		_, err = brief.DescribeCluster(t.Context())
		must(t, err)
		must(t, brief.Close())

		must(t, os.WriteFile(path, old, 0o644)) // nor does it help to hand out the old file again
		wantStartFrom(t, cluster.Profile(0), key)
	})
}

func TestAClientThatCannotWriteBesideItsFileKeepsAChangeOfKeys(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", "")
	cluster := tallytest.New(t, tallytest.Config{Lanes: 1})
	folder, source := t.TempDir(), filepath.Dir(cluster.Profile(0))
	files, err := os.ReadDir(source)
	must(t, err)
	for _, f := range files {
		if text, err := os.ReadFile(filepath.Join(source, f.Name())); err == nil {
			must(t, os.WriteFile(filepath.Join(folder, f.Name()), text, 0o600))
		}
	}
	profile := filepath.Join(folder, filepath.Base(cluster.Profile(0)))
	brief, err := tallylog.Dial(t.Context(), profile)
	must(t, err)
	must(t, os.Rename(folder, folder+"-away")) // no mode would keep root from writing there
	key := replaceMember(t, cluster, "bank-3")
	_, err = brief.DescribeCluster(t.Context())
	must(t, err)
	must(t, brief.Close())
	must(t, os.Rename(folder+"-away", folder))
	wantStartFrom(t, profile, key)
}

// replaceMember returns its new broker key.
func replaceMember(t *testing.T, cluster *tallytest.Cluster, name string) []byte {
	fresh, err := member.Create(t.TempDir(), config.Card{Name: name, Address: "127.0.0.1:1"}, "")
	must(t, err)
	var card tallylog.Card
	must(t, config.Read(fresh.Path(member.CardFile), &card))
	admin, err := tallylog.Dial(t.Context(), cluster.AdminProfile(), madeup.Dialer(t))
	must(t, err)
	defer func() { _ = admin.Close() }()
	_, err = admin.Admin().Propose(t.Context(), "", tallylog.ReplaceMember(card))
	must(t, err)
	return fresh.Card.BrokerKey
}

func wantStartFrom(t *testing.T, profile string, key []byte) {
	next, err := config.LoadProfile(profile)
	must(t, err)
	if !bytes.Equal(next.Cluster.Member(3).BrokerKey, key) {
		t.Error("the next client starts from the replaced key")
	}
}

// Members hand each other exported cluster files, which "may travel by any route". One hostile member founds
// a cluster of its own with the same names, and there votes in the CA from bank-0's public card.
// It needs no secret of bank-0's, and nobody else's help.
func TestAClientRefusesAClusterFileThatItsMemberNeverSigned(t *testing.T) {
	t.Parallel()
	for name, withChange := range map[string]bool{"as founded": false, "with a change of CA": true} {
		madeup.Run(t, name, func(t *testing.T) {
			genuine, forged := NewPrivateRig(t), madeup.Cluster(t, tallytest.Config{Lanes: 1})
			forger, err := tallylog.Dial(t.Context(), forged.AdminProfile(), madeup.Dialer(t))
			must(t, err)
			defer func() { _ = forger.Close() }()
			if withChange {
				var card tallylog.Card
				must(t, config.Read(filepath.Join(genuine.Folder(0), member.CardFile), &card))
				_, err = forger.Admin().Propose(t.Context(), "", tallylog.ChangeCA(card))
				must(t, err)
			}
			handedOut, err := forger.ClusterFile(t.Context())
			must(t, err)
			p, err := forger.OpenProducer(t.Context(), "")
			must(t, err)
			genuine.Wait(p.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Value: []byte("forged payment")}))

			must(t, os.WriteFile(filepath.Join(genuine.Folder(0), member.ClusterFile), handedOut, 0o644))
			c, err := tallylog.Dial(t.Context(), genuine.Cluster.Profile(0), madeup.Dialer(t))
			if err != nil {
				t.Log(err)
				return
			}
			defer func() { _ = c.Close() }()
			all := tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}
			records, err := Collect(c.Read(t.Context(), all))
			t.Errorf("bank-0's client took the file, and read %q, %v", Shown(records), err)

			p, err = c.OpenProducer(t.Context(), "")
			must(t, err)
			genuine.Wait(p.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Value: []byte("bank-0's private payment")}))
			records, err = Collect(forger.Read(t.Context(), all))
			t.Errorf("its send to the private topic was acknowledged, and the forger alone has it: %q, %v", Shown(records), err)
		})
	}
}

// A broker with new keys cannot start without the exported cluster file. So if exporting takes a
// quorum, f members that fall silent once the change is in force keep the cluster stopped for good.
func TestANewBrokerKeyCanBeExportedWhileFMembersAreSilent(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Members: 7})
		client := cluster.Client(0)
		info, err := client.DescribeCluster(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		card := info.Members[6].Card
		card.BrokerKey = config.Base64(ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize)).Public().(ed25519.PublicKey))
		if err := cluster.StopBroker(6); err != nil {
			t.Fatal(err)
		}
		p, err := client.Admin().Propose(t.Context(), "", tallylog.ReplaceMember(card))
		for member := 1; err == nil && member < 5; member++ {
			p, err = cluster.Client(member).Admin().Approve(t.Context(), p.ID)
		}
		if err != nil || !p.Applied {
			t.Fatalf("got %+v, %v", p, err)
		}
		for _, silent := range []int{4, 5} {
			if err := cluster.StopBroker(silent); err != nil {
				t.Fatal(err)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if _, err := cluster.Client(0).ClusterFile(ctx); err != nil {
			t.Errorf("four honest brokers can prove the change, and the fifth cannot get the file to start with: %v", err)
		}
	})
}

// hidden shows no secret, as a hardware module does.
type hidden struct{ crypto.Signer }

func TestAClientWorksAndRenewsWithCredentialsFromMemory(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		private := tallylog.TopicConfig{Name: "salaries", Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-1"}}
		cluster, ctx := madeup.Cluster(t, tallytest.Config{Topics: []tallylog.TopicConfig{private}}), t.Context()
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

		client, err := tallylog.DialWith(ctx, credentials, madeup.Dialer(t))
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
	})
}

func TestARevokedClientIsToldWhyItCannotOpenAProducer(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster, ctx := madeup.Cluster(t, tallytest.Config{}), t.Context()
		folder, err := member.Open(filepath.Dir(cluster.Profile(1)))
		must(t, err)
		holder, err := folder.Issue(identity.Peer{Name: "app", Roles: identity.Producer}, member.DefaultValidity, folder.Identity("app"))
		must(t, err)
		must(t, cluster.Client(1).Admin().Revoke(ctx, holder.Serial.String()))
		client, err := tallylog.Dial(ctx, folder.Path("app.toml"), madeup.Dialer(t))
		must(t, err)
		defer func() { must(t, client.Close()) }()
		awaitDenial(t, client)
		if _, err := client.OpenProducer(ctx, ""); !errors.Is(err, tallylog.ErrDenied) || !errors.Is(err, tallylog.ErrRefused) {
			t.Errorf("got %v", err)
		}
	})
}

func voteAfterFounding(t *testing.T, cluster *tallytest.Cluster, change tallylog.Change) {
	admin, err := tallylog.Dial(t.Context(), cluster.AdminProfile(), madeup.Dialer(t))
	must(t, err)
	defer func() { _ = admin.Close() }()
	_, err = admin.Admin().Propose(t.Context(), "", change)
	must(t, err)
}

// The group is newer than the cluster file, as any is that was made with "group create".
func TestAWorkerThatStartsDuringAnOutageWaitsItOut(t *testing.T) {
	if testing.Short() {
		t.Skip("this takes 40 s")
	}
	t.Parallel()
	for name, group := range map[string]string{"of a later group": "later", "of a founding group, as a control": tallytest.Group} {
		madeup.Run(t, name, func(t *testing.T) {
			cluster := madeup.Cluster(t, tallytest.Config{})
			voteAfterFounding(t, cluster, tallylog.CreateGroup(tallylog.GroupConfig{Name: "later", Topic: tallytest.Topic, Members: []string{"*"}}, nil))
			must(t, cluster.StopBroker(2))
			must(t, cluster.StopBroker(3))
			w, err := cluster.Client(0).NewWorker(tallylog.WorkerConfig{Group: group}, func(context.Context, tallylog.Batch) error { return nil })
			must(t, err)
			returned := make(chan error, 1)
			go func() { returned <- w.Run(t.Context()) }()
			select {
			case err := <-returned:
				t.Errorf("Run gave up: %v", err)
			case <-time.After(40 * time.Second):
			}
		})
	}
}

// The members have raised the deadline for their slow calls, and LeaveTimeout is to default to it.
func TestALeavingWorkerHasTheGroupsPresentHandoffDeadline(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := OneLane(t, "a")
		voteAfterFounding(t, cluster, tallylog.UpdateGroup(tallytest.Group, func(g *tallylog.GroupConfig) { g.HandoffDeadline.Duration = time.Minute }))
		called := make(chan struct{}, 1)
		leave, result := RunWorker(t, cluster.Client(0), tallylog.WorkerConfig{}, func(ctx context.Context, _ tallylog.Batch) error {
			called <- struct{}{}
			select {
			case <-time.After(15 * time.Second):
			case <-ctx.Done():
			}
			return ctx.Err()
		})
		<-called
		if leave(); result() != nil {
			t.Errorf("with a deadline of a minute, a call of 15 s was cut short: %v", result())
		}
	})
}

func TestStatusGoesByNoMoveThatARecoveryGaveUp(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		backup := recoverytest.BackUp(t, cluster)
		const nowhere = "127.0.0.1:1"
		moveAndForget(t, cluster, nowhere)
		lost, err := os.ReadFile(ExportFile(t, cluster))
		must(t, err)
		backup.Recover()
		must(t, os.WriteFile(filepath.Join(filepath.Dir(cluster.Profile(0)), member.ClusterFile), lost, 0o644))

		c, err := tallylog.Dial(t.Context(), cluster.Profile(0), madeup.Dialer(t))
		must(t, err)
		defer func() { _ = c.Close() }()
		status, err := c.Status(t.Context())
		must(t, err)
		if b := status.Brokers[3]; b.Address == nowhere {
			t.Errorf("the last broker is %v at %s", b.State, b.Address)
		}
	})
}

// Such a client may have seen the change before, and cannot know.
func TestAClientThatCanKeepNoFileTakesNoEventFromReplacedKeys(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		err := wantNoEvent(t, dialFromMemory(t, serveWithReplacedKey(t, false).MemberProfile(0)), 3*time.Second)
		if err == nil || !strings.Contains(err.Error(), "keep no file") {
			t.Errorf("the read ended with %v", err)
		}
	})
}

func TestAClientWithADayOldFileTakesNoEventFromReplacedKeys(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		profile := serveWithReplacedKey(t, false).MemberProfile(0)
		ageClusterFile(t, profile, 25*time.Hour)
		for range 2 { // the first try must not count as a confirmation
			c, err := tallylog.Dial(t.Context(), profile, madeup.Dialer(t))
			must(t, err)
			if err := wantNoEvent(t, c, 3*time.Second); err == nil || !strings.Contains(err.Error(), "no quorum for a day") {
				t.Errorf("the read ended with %v", err)
			}
			must(t, c.Close())
		}
	})
}

func TestAClientThatReachesAQuorumFreshensItsFileForTheNext(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		for m, age := range []time.Duration{2 * time.Hour, 25 * time.Hour} {
			ageClusterFile(t, cluster.Profile(m), age)
			c, err := tallylog.Dial(t.Context(), cluster.Profile(m), madeup.Dialer(t))
			must(t, err)
			_, err = c.DescribeCluster(t.Context())
			must(t, errors.Join(err, c.Close()))
			next, err := config.LoadProfile(cluster.Profile(m))
			if must(t, err); time.Since(next.Confirmed).Abs() > time.Minute {
				t.Errorf("a file of %v ago counts as confirmed at %v", age, next.Confirmed)
			}
		}
	})
}

func ageClusterFile(t *testing.T, profile string, age time.Duration) string {
	var file config.ProfileFile
	must(t, config.Read(profile, &file))
	path := config.Beside(profile, file.Cluster)
	loaded, err := config.LoadCluster(path)
	must(t, err)
	must(t, config.Replace(path, loaded.ClusterFile.Dated(time.Now().Add(-age)), config.Public))
	must(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
	return path
}

// Member 1's folder is from before the change, so its broker is an honest one that missed it, and truly knows of none.
func TestAClientThatCanKeepNoFileIsNotMisledBesideABrokerThatIsBehind(t *testing.T) {
	known.Limit(t)
	madeup.Test(t, func(t *testing.T) {
		_ = wantNoEvent(t, dialFromMemory(t, serveWithReplacedKey(t, true).MemberProfile(0)), 10*time.Second)
	})
}

func TestAClientThatCanKeepNoFileFollowsAChangeOfKeysAndGoesOn(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 2})
		credentials := credentialsOf(t, cluster.Profile(0))
		replaceMember(t, cluster, "bank-3")
		c, err := tallylog.DialWith(t.Context(), credentials, madeup.Dialer(t))
		must(t, err)
		defer func() { must(t, c.Close()) }()
		AppendPayments(t, c, 2, 0, 1)
		Settle(t, c, 1)
	})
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
	c, err := tallylog.DialWith(t.Context(), credentialsOf(t, profile), madeup.Dialer(t))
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
			running.Go(func() { _ = madeup.Machine(t).RunBroker(ctx, settings, slog.New(slog.DiscardHandler)) })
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
	_, err = DialAll(t, genuine).Admin().Propose(t.Context(), "", tallylog.ReplaceMember(card))
	must(t, err)
	stop()

	// A thief would simply sign the event with its two keys. Honest brokers need a third to get that far.
	t.Cleanup(run(stolen, 2, 3))
	stop = run(stolen, 1)
	AppendPayments(t, DialAll(t, stolen), 1, 0, 1)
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

func TestAClientThatCouldNotKeepAChangeOfKeysMakesTheNextAskAQuorum(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		c, kept := cluster.Client(0), filepath.Join(filepath.Dir(cluster.Profile(0)), member.ClusterFile+".newest")
		must(t, os.Mkdir(kept, 0o700)) // which stands for a full disk
		replaceMember(t, cluster, "bank-3")
		_, err := c.DescribeCluster(t.Context())
		must(t, errors.Join(err, c.Close(), os.Remove(kept)))
		next, err := config.LoadProfile(cluster.Profile(0))
		if must(t, err); time.Since(next.Confirmed) < 24*time.Hour {
			t.Errorf("the file with the replaced key counts as confirmed at %v", next.Confirmed)
		}
	})
}

// The client hears of the change in an answer, and is cut off before it has fetched the proof.
func TestAClientThatGotNoProofOfAChangeOfKeysMakesTheNextAskAQuorum(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		key := replaceMember(t, cluster, "bank-3")
		c := cluster.Client(0)
		_, err := c.DescribeCluster(t.Context())
		cluster.Disconnect(c)
		must(t, errors.Join(err, c.Close()))
		next, err := config.LoadProfile(cluster.Profile(0))
		if must(t, err); !bytes.Equal(next.Cluster.Member(3).BrokerKey, key) && time.Since(next.Confirmed) < 24*time.Hour {
			t.Errorf("the file with the replaced key counts as confirmed at %v", next.Confirmed)
		}
	})
}

func TestAClientKeepsAProvedChangeOfKeysThoughItIsCutOffAsItCloses(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		key := replaceMember(t, cluster, "bank-3")
		c := cluster.Client(0)
		_, err := c.ClusterFile(t.Context())
		cluster.Disconnect(c)
		must(t, errors.Join(err, c.Close()))
		wantStartFrom(t, cluster.Profile(0), key)
	})
}

func TestAProducerGoesOnThoughItsCAIsRetiredAsItsCertificateIsRenewed(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster, ctx := madeup.Cluster(t, tallytest.Config{Lanes: 1}), t.Context()
		p, err := cluster.Client(3).OpenProducer(ctx, "")
		must(t, err)
		folder, err := member.Open(filepath.Dir(cluster.Profile(3)))
		must(t, err)
		must(t, folder.NewCA(""))
		Carry(t, cluster, tallylog.ChangeCA(tallylog.Card(folder.Card)))
		must(t, os.Rename(ExportFile(t, cluster), folder.Path(member.ClusterFile)))
		folder, err = member.Open(folder.Dir)
		must(t, err)
		renew := func(name string) {
			_, err := folder.Renew(folder.Path(name), member.DefaultValidity)
			must(t, err)
		}
		renew("broker.crt")
		time.Sleep(5 * time.Second)
		must(t, os.Link(folder.Path("client.crt"), folder.Path("next.crt")))
		renew("next.crt")
		Carry(t, cluster, tallylog.RetireCA("bank-3"))
		_, err = p.Send(ctx, nil, tallylog.Event{Topic: "payments"})
		time.Sleep(2 * time.Second) // as long as a client may take to look at its file
		must(t, errors.Join(err, os.Rename(folder.Path("next.crt"), folder.Path("client.crt"))))
		must(t, p.Close(ctx))
	})
}

func TestAClientWithANewCopyOfAnOldFileTakesNoEventFromReplacedKeys(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		profile := serveWithReplacedKey(t, false).MemberProfile(0)
		must(t, os.Chtimes(ageClusterFile(t, profile, 25*time.Hour), time.Time{}, time.Now())) // which is all that a copy changes
		c, err := tallylog.Dial(t.Context(), profile, madeup.Dialer(t))
		must(t, err)
		defer func() { _ = c.Close() }()
		_ = wantNoEvent(t, c, 3*time.Second)
	})
}

func TestAnExpiredHoldersReadingKeyOpensNoLaterEvent(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		r := NewPrivateRig(t)
		folder, err := member.Open(filepath.Dir(r.Cluster.Profile(0)))
		must(t, err)
		_, err = folder.Issue(identity.Peer{Name: "brief", Roles: identity.Reader}, time.Second, folder.Identity("brief"))
		must(t, err)
		time.Sleep(3 * time.Second)
		r.Send("later")
		credentials, err := folder.BriefAdmin() // which stands for a broker's disk
		must(t, err)
		credentials.ReadingKeys, err = os.ReadFile(folder.Path("brief.key"))
		must(t, err)
		c, err := tallylog.DialWith(t.Context(), tallylog.Credentials(credentials), madeup.Dialer(t))
		must(t, err)
		defer func() { _ = c.Close() }()
		for record, err := range c.Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}) {
			if err == nil && record.Value != nil {
				t.Errorf("the expired holder's key opens %q", record.Value)
			}
		}
	})
}

func TestARecoveryFromAnOlderBackupKeepsItsSignersRevocations(t *testing.T) {
	wantRevocationKept(t, true)
}

func TestARecoveryKeepsARevocationThatNoSignerHasNoted(t *testing.T) {
	known.Limit(t)
	wantRevocationKept(t, false)
}

func wantRevocationKept(t *testing.T, noted bool) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		backup := recoverytest.BackUp(t, cluster)
		folder, err := member.Open(filepath.Dir(cluster.Profile(1)))
		must(t, err)
		stolen, err := folder.BriefAdmin()
		must(t, err)
		key := identity.PublicKey(stolen.Signer.Public().(ed25519.PublicKey))
		must(t, cluster.Client(1).Admin().Revoke(t.Context(), key.Serial().String()))
		if !noted {
			must(t, os.Remove(folder.Path("bank-1.revocations")))
		}
		backup.Recover()
		thief, err := tallylog.DialWith(t.Context(), tallylog.Credentials(stolen), madeup.Dialer(t))
		must(t, err)
		defer func() { _ = thief.Close() }()
		if _, err := thief.DescribeCluster(t.Context()); !errors.Is(err, tallylog.ErrDenied) {
			t.Errorf("the revoked key got %v", err)
		}
		backup.Send(tallytest.Topic, "pay 10")
	})
}

// A hostile leader can order its own publication just ahead of each proposal to expel it.
func TestAPublicationJustAheadOfAProposalDoesNotVoidIt(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		admin, hostile := madeup.Dial(t, cluster.AdminProfile()).Admin(), sdk.Of(cluster.Client(3))
		ca, err := config.ReadKey(filepath.Join(filepath.Dir(cluster.Profile(3)), "ca.key"))
		must(t, err)
		proposeBehind := func(overtake func()) error {
			_, err := admin.Propose(t.Context(), "", tallylog.UpdateGroup(tallytest.Group, func(g *tallylog.GroupConfig) {
				g.HandoffDeadline.Duration += time.Second
				overtake()
			}))
			return err
		}
		must(t, proposeBehind(func() {
			publication, err := hostile.Cluster().Publish(ca, 3, nil)
			must(t, err)
			_, err = hostile.Submit(t.Context(), publication)
			must(t, err)
		}))
		if err := proposeBehind(func() { replaceMember(t, cluster, "bank-3") }); !errors.Is(err, tallylog.ErrConflict) {
			t.Errorf("a proposal that would undo a vote gave %v", err)
		}
	})
}
