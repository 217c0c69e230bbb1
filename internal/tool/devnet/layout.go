// Package devnet lays out and runs a whole cluster from one folder, for development,
// tests and the lab. That folder holds every member's secrets, so it protects no
// member from another.
package devnet

import (
	"cmp"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/tool/member"
)

// The topic and group of DefaultTerms.
const (
	Topic = "payments"
	Group = "settlement"
)

const clientName = "client"

// Server is where a broker or relay is reached, and where it listens if that differs.
type Server struct{ Address, Listen string }

// Spec describes a cluster to lay out. Member N is named bank-N.
type Spec struct {
	// Rules, if set, are those that the cluster is founded with, in place of the newest.
	Rules   identity.Rules
	Terms   config.Terms
	Brokers []Server
	// Stores has each member's separate stores, if any has some.
	Stores [][]Server
	// Relays are standalone. Relay N belongs to member RelayOwners[N], or by default to
	// member N modulo the number of members.
	Relays      []Server
	RelayOwners []int
	// These are each broker's and store's; zero means the default.
	CacheBytes, SpoolBytes config.Size
	// Metrics leaves each server's metrics on, so that they can be scraped (gain not measured). It is off,
	// since each needs one more free port. Turn it on where ports are fixed, as in dev. See "Metrics" in
	// journal/decisions/monitoring.md.
	Metrics bool
}

func (s Spec) metrics() string {
	if s.Metrics {
		return ""
	}
	return config.MetricsOff
}

// DefaultTerms open one topic and one group to all, with a retention that suits a laptop.
func DefaultTerms(lanes uint32) config.Terms {
	everyone := []string{config.Everyone}
	return config.Terms{
		Name:     "dev",
		Settings: config.Settings{RetentionAge: config.Duration{Duration: 24 * time.Hour}, RetentionBytes: 1 << 30},
		Topics:   []config.Topic{{Name: Topic, Lanes: lanes, Writers: everyone, Readers: everyone}},
		Groups:   []config.Group{{Name: Group, Topic: Topic, Members: everyone}},
	}
}

// Loopback returns n servers on consecutive ports.
func Loopback(firstPort, n int) []Server {
	servers := make([]Server, n)
	for i := range servers {
		servers[i].Address = net.JoinHostPort("127.0.0.1", strconv.Itoa(firstPort+i))
	}
	return servers
}

// Dir is the folder of a laid-out cluster. Its files name each other by relative
// paths, so it can be moved or copied to other machines with its file modes.
type Dir string

// Cluster is the path of the cluster file.
func (d Dir) Cluster() string { return filepath.Join(string(d), member.ClusterFile) }

// Profile is the path of bank-0's profile with every client role and all members' admins.
func (d Dir) Profile() string { return filepath.Join(string(d), clientName+".toml") }

// Member is the path of a member's folder, which holds its broker too.
func (d Dir) Member(m int) string { return filepath.Join(string(d), fmt.Sprint("broker-", m)) }

// MemberProfile is the path of a member's profile with every client role.
func (d Dir) MemberProfile(m int) string { return filepath.Join(d.Member(m), clientName+".toml") }

// Broker is the path of a broker's settings.
func (d Dir) Broker(m int) string { return filepath.Join(d.Member(m), member.BrokerFile) }

// Store is the path of the settings of a member's kth store.
func (d Dir) Store(m, k int) string {
	return filepath.Join(d.Member(m), member.StoreFolder(k), member.StoreFile)
}

// Relay is the path of a standalone relay's settings.
func (d Dir) Relay(i int) string { return filepath.Join(string(d), relayName(i)+".toml") }

// MemberName is as in "bank-3".
func MemberName(m int) string { return fmt.Sprint("bank-", m) }

func relayName(i int) string { return fmt.Sprint("relay-", i) }

// Lay writes keys, certificates and settings. It makes no data folder: before its
// first start each broker needs server.CreateData, on the machine where it will run.
func (d Dir) Lay(spec Spec) error {
	if err := disk.MakeDir(string(d), 0o700); err != nil {
		return err
	}
	folders := make([]*member.Folder, len(spec.Brokers))
	for m, broker := range spec.Brokers {
		var err error
		if folders[m], err = d.layMember(m, broker, spec); err != nil {
			return err
		}
	}
	if err := d.layCluster(spec, folders); err != nil {
		return err
	}
	for i, relay := range spec.Relays {
		owner := i % len(folders)
		if spec.RelayOwners != nil {
			owner = spec.RelayOwners[i]
		}
		if err := d.layRelay(i, folders[owner], relay, spec); err != nil {
			return err
		}
	}
	profile := config.ProfileFile{IdentityFile: fromAbove(folders[0], clientName)}
	for _, f := range folders[1:] {
		profile.Approvers = append(profile.Approvers, fromAbove(f, clientName).CredentialFile)
	}
	return config.Create(d.Profile(), config.Encode(profile), config.Public)
}

func (d Dir) layMember(m int, broker Server, spec Spec) (*member.Folder, error) {
	var stores []Server
	if spec.Stores != nil {
		stores = spec.Stores[m]
	}
	var addresses []string
	for _, store := range stores {
		addresses = append(addresses, store.Address)
	}
	f, err := member.Create(d.Member(m), config.Card{Name: MemberName(m), Address: broker.Address, Stores: addresses}, "")
	if err != nil {
		return nil, err
	}
	for k, store := range stores {
		settings := config.BrokerFile{Listen: store.Listen, CacheBytes: spec.CacheBytes, SpoolBytes: spec.SpoolBytes, Metrics: spec.metrics()}
		if err := f.CreateStore(k, config.StoreFile{BrokerFile: settings, Advertise: store.Address}); err != nil {
			return nil, err
		}
	}
	var file config.BrokerFile
	if err := config.Read(d.Broker(m), &file); err != nil {
		return nil, err
	}
	file.Listen, file.CacheBytes, file.SpoolBytes, file.Metrics = broker.Listen, spec.CacheBytes, spec.SpoolBytes, spec.metrics()
	_, err = f.Issue(identity.Peer{Name: clientName, Roles: identity.Clients}, member.DefaultValidity, f.Identity(clientName))
	return f, cmp.Or(err, config.Replace(d.Broker(m), config.Encode(file), config.Public))
}

func (d Dir) layCluster(spec Spec, folders []*member.Folder) error {
	var cards []config.Card
	for _, f := range folders {
		cards = append(cards, f.Card)
	}
	file, cluster, err := config.NewClusterFile(spec.Terms, cards)
	if err == nil && spec.Rules != 0 {
		if file.Rules = spec.Rules; spec.Rules < identity.FourthRules {
			file.Nonce = nil // which those rules' programs cannot read
		}
		cluster, err = file.Draft()
	}
	if err != nil {
		return err
	}
	for m, listed := range cluster.Config.Members {
		file.Members[m].ReadingKey = listed.ReadingKey // which earlier rules and their programs lack
	}
	paths := []string{d.Cluster()}
	for _, f := range folders {
		signature, err := f.Sign(cluster)
		if err != nil {
			return err
		}
		file.Signatures = append(file.Signatures, signature)
		paths = append(paths, f.Path(member.ClusterFile))
	}
	text := file.Dated(time.Now())
	for _, path := range paths {
		if err := config.Create(path, text, config.Public); err != nil {
			return err
		}
	}
	return nil
}

func (d Dir) layRelay(i int, f *member.Folder, relay Server, spec Spec) error {
	file := config.RelayFile{IdentityFile: f.Identity(relayName(i)), Advertise: relay.Address, Listen: relay.Listen, Metrics: spec.metrics()}
	if _, err := f.Issue(identity.Peer{Name: relayName(i), Roles: identity.Relay}, member.DefaultValidity, file); err != nil {
		return err
	}
	file.IdentityFile = fromAbove(f, relayName(i))
	return config.Create(d.Relay(i), config.Encode(file), config.Public)
}

// fromAbove names a holder's files as seen from the cluster's folder.
func fromAbove(f *member.Folder, name string) config.IdentityFile {
	file, folder := f.Identity(name), filepath.Base(f.Dir)
	file.Certificate, file.Key = filepath.Join(folder, file.Certificate), filepath.Join(folder, file.Key)
	return file
}
