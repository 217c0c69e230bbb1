package config

import (
	"bytes"
	"cmp"
	"crypto/ecdh"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/private"
)

const (
	defaultCache = 512 << 20
	minCache     = 16 << 20
	minSpool     = 1 << 20

	defaultArchiveReads, minArchiveReads = 256 << 20, 1 << 20
)

// ProfileFile is a client's settings.
type ProfileFile struct {
	IdentityFile
	// Approvers are other members' admins. Only a development cluster has their keys in one place.
	Approvers []CredentialFile `toml:"approver,omitempty"`
}

// Profile is a loaded ProfileFile.
type Profile struct {
	Identity
	Approvers []Identity
	// Unwrapped, if set before any event is read, is that of the profile's Reader.
	Unwrapped func(private.Grant)

	grants      atomic.Pointer[[]private.Grant] // nil unless they come from memory
	readingKeys atomic.Pointer[[]*ecdh.PrivateKey]
	keyPath     string // where later reading keys will appear, unless they come from memory
}

// LoadProfile reads a profile and all that it names.
func LoadProfile(path string) (*Profile, error) {
	var file ProfileFile
	if err := Read(path, &file); err != nil {
		return nil, err
	}
	id, err := file.load(path, identity.Clients|identity.Archiver)
	if err != nil {
		return nil, err
	}
	profile := &Profile{Identity: id, keyPath: Beside(path, file.Key)}
	keys, err := ReadReadingKeys(profile.keyPath)
	if err != nil {
		return nil, err
	}
	profile.readingKeys.Store(&keys)
	for _, approver := range file.Approvers {
		other, err := approver.identity(path, id.Known, identity.Admin)
		if err != nil {
			return nil, err
		}
		profile.Approvers = append(profile.Approvers, other)
	}
	if profile.Known, err = id.Newest(); err != nil {
		return nil, err
	}
	return profile, nil
}

// Reader opens private topics' events with the profile's keys.
func (p *Profile) Reader() *private.Reader {
	r := private.NewReader(p.Credential.Member, p.ReadingKeys(), func() ([]*ecdh.PrivateKey, error) {
		if p.keyPath == "" {
			return p.ReadingKeys(), nil
		}
		return ReadReadingKeys(p.keyPath)
	})
	r.Grants, r.Unwrapped = p.Grants, func(grant private.Grant) {
		if p.Unwrapped != nil {
			p.Unwrapped(grant)
		}
	}
	return r
}

// ReadingKeys returns those that the profile was loaded or renewed with.
func (p *Profile) ReadingKeys() []*ecdh.PrivateKey {
	if keys := p.readingKeys.Load(); keys != nil {
		return *keys
	}
	return nil
}

// BrokerFile is a broker's own settings. Those that all share are in the cluster file.
type BrokerFile struct {
	IdentityFile
	Data       string `toml:"data"`
	State      string `toml:"state,omitempty"`
	Listen     string `toml:"listen,omitempty"`
	CacheBytes Size   `toml:"cache_bytes,omitempty"`
	SpoolBytes Size   `toml:"spool_bytes,omitempty"`
	SendBytes  Size   `toml:"send_bytes,omitempty"`
	Metrics    string `toml:"metrics,omitempty"`
	// AuditLog gives a record of connections, reads and changes (cost not measured). It is off, since its
	// file grows without bound. Turn it on where that is rotated. See journal/decisions/oversight.md.
	AuditLog string `toml:"audit_log,omitempty"`

	// Archive lets clients read what retention has removed. It is off, since it needs an archive and more memory.
	// Turn it on where groups or Kafka clients need old events. See journal/decisions/archives-in-the-cluster.md.
	Archive          string `toml:"archive,omitempty"`
	S3               string `toml:"s3,omitempty"`
	ArchiveReadBytes Size   `toml:"archive_read_bytes,omitempty"`
}

// Broker is a loaded BrokerFile, with its defaults.
type Broker struct {
	Identity
	Data string
	// State is a folder for what must not be restored with Data.
	State                 string
	Listen, Advertise     string
	CacheBytes            int
	SpoolBytes, SendBytes int64 // 0 for the default
	Metrics               Metrics
	AuditLog              string // a path, or empty
	// Archive is a bucket's URL, a folder's whole path, or empty.
	Archive          string
	S3               S3
	ArchiveReadBytes int64
}

// LoadBroker reads a broker's settings and all that they name, but for its data.
func LoadBroker(path string) (*Broker, error) {
	var file BrokerFile
	if err := Read(path, &file); err != nil {
		return nil, err
	}
	return file.loadAt(path, "")
}

// stateFolder is by default that of the settings, unless a service's unit names one that it may write.
func (file BrokerFile) stateFolder(path string) string {
	return Beside(path, cmp.Or(file.State, os.Getenv("TALLYLOG_STATE"), "."))
}

// loadAt is for a process with the broker's key at an address, which by default is the broker's.
func (file BrokerFile) loadAt(path, advertise string) (*Broker, error) {
	id, err := file.load(path, identity.Broker)
	if err != nil {
		return nil, err
	}
	member := id.Cluster.Member(id.Credential.Member)
	if !bytes.Equal(id.Cluster.Member(id.Credential.Member).GetBrokerKey(), id.Credential.Peer.Key[:]) {
		return nil, fmt.Errorf("%s: the key is not the broker key that the cluster file lists for %s: if its keys were replaced, use a file from tallylog cluster export", path, member.Name)
	}
	// A data folder that is in use may name its cluster, so it is judged when it is opened.
	if file.Fingerprint != "" || !InUse(Beside(path, file.Data)) {
		if err := id.CheckCluster(); err != nil {
			return nil, in(path, err)
		}
	}
	cache := cmp.Or(file.CacheBytes, defaultCache)
	if int64(cache) < minCache {
		return nil, fmt.Errorf("%s: cache_bytes must be at least %s", path, Size(minCache))
	}
	if file.SpoolBytes != 0 && file.SpoolBytes < minSpool {
		return nil, fmt.Errorf("%s: spool_bytes must be at least %s", path, Size(minSpool))
	}
	advertise = cmp.Or(advertise, member.Address)
	listen := cmp.Or(file.Listen, advertise)
	metrics, err := MetricsAt(file.Metrics, listen)
	b := &Broker{
		Identity: id, Data: Beside(path, file.Data), State: file.stateFolder(path), CacheBytes: int(cache), SpoolBytes: int64(file.SpoolBytes), SendBytes: int64(file.SendBytes),
		Listen: listen, Advertise: advertise, Metrics: metrics, AuditLog: besideIfSet(path, file.AuditLog),
	}
	return b, in(path, cmp.Or(required("data", file.Data), err, file.loadArchive(path, b)))
}

func (file BrokerFile) loadArchive(path string, b *Broker) (err error) {
	if b.Archive, b.ArchiveReadBytes = file.Archive, int64(cmp.Or(file.ArchiveReadBytes, defaultArchiveReads)); b.ArchiveReadBytes < minArchiveReads {
		return fmt.Errorf("archive_read_bytes must be at least %s", Size(minArchiveReads))
	}
	if file.Archive != "" && !strings.Contains(file.Archive, "://") {
		b.Archive, err = filepath.Abs(Beside(path, file.Archive)) // since stores are told of it
	} else if file.S3 != "" {
		b.S3, err = LoadS3(Beside(path, file.S3))
	}
	return err
}

func besideIfSet(file, path string) string {
	if path == "" {
		return ""
	}
	return Beside(file, path)
}

// InUse reports whether a data folder has anything in it that the file system did not put there.
func InUse(data string) bool {
	entries, _ := os.ReadDir(data)
	return slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() != "lost+found" })
}

// RelayFile is a standalone relay's settings.
type RelayFile struct {
	IdentityFile
	Advertise string `toml:"advertise"`
	Listen    string `toml:"listen,omitempty"`
	Metrics   string `toml:"metrics,omitempty"`
	AuditLog  string `toml:"audit_log,omitempty"` // as in BrokerFile
}

// Relay is a loaded RelayFile, with its defaults.
type Relay struct {
	Identity
	Listen, Advertise string
	Metrics           Metrics
	AuditLog          string
}

// LoadRelay reads a relay's settings and all that they name.
func LoadRelay(path string) (*Relay, error) {
	var file RelayFile
	if err := Read(path, &file); err != nil {
		return nil, err
	}
	if err := cmp.Or(required("advertise", file.Advertise), identity.CheckAddress(file.Advertise)); err != nil {
		return nil, in(path, err)
	}
	id, err := file.load(path, identity.Relay)
	if err != nil {
		return nil, err
	}
	listen := cmp.Or(file.Listen, file.Advertise)
	metrics, err := MetricsAt(file.Metrics, listen)
	return &Relay{id, listen, file.Advertise, metrics, besideIfSet(path, file.AuditLog)}, in(path, err)
}

// StoreFile is a store's settings. Its certificate and key are its broker's.
type StoreFile struct {
	BrokerFile
	Advertise string `toml:"advertise"`
}

// Store is a loaded StoreFile, with its defaults.
type Store struct{ Broker }

// LoadStore reads a store's settings and all that they name, but for its data.
func LoadStore(path string) (*Store, error) {
	var file StoreFile
	if err := Read(path, &file); err != nil {
		return nil, err
	}
	if err := cmp.Or(required("advertise", file.Advertise), identity.CheckAddress(file.Advertise)); err != nil {
		return nil, in(path, err)
	}
	loaded, err := file.loadAt(path, file.Advertise)
	if err != nil {
		return nil, err
	}
	return &Store{*loaded}, in(path, loaded.CheckStoreAddress(file.Advertise))
}

// CheckStoreAddress refuses an address that no store of this broker could be listed at.
func (b *Broker) CheckStoreAddress(address string) error {
	own := b.Cluster.Member(b.Credential.Member)
	return identity.CheckStores(Card{Name: own.Name, Address: own.Address, Stores: []string{address}}.Wire())
}

// MetricsOff is the setting for a server that serves no metrics.
const MetricsOff = "off"

// MetricsOffset is how far above a server's own port its metrics are by default.
const MetricsOffset = 50

const loopback = "127.0.0.1"

// Metrics is where a server answers monitoring.
type Metrics struct {
	// Address is empty for nowhere.
	Address string
	// Chosen is false for the default.
	Chosen bool
}

// MetricsAt reads a missing host as loopback, where Go would take every interface.
func MetricsAt(setting, listen string) (Metrics, error) {
	switch setting {
	case MetricsOff:
		return Metrics{}, nil
	case "":
		_, port, err := splitAddress("listen", listen)
		return Metrics{Address: net.JoinHostPort(loopback, strconv.Itoa(port+MetricsOffset))}, err
	}
	host, port, err := splitAddress("metrics", setting)
	return Metrics{Address: net.JoinHostPort(cmp.Or(host, loopback), strconv.Itoa(port)), Chosen: true}, err
}

func splitAddress(name, address string) (host string, port int, err error) {
	host, digits, splitErr := net.SplitHostPort(address)
	number, parseErr := strconv.ParseUint(digits, 10, 16)
	if splitErr != nil || parseErr != nil || number == 0 {
		return "", 0, fmt.Errorf(`%s must be HOST:PORT or :PORT, not %.60q`, name, address)
	}
	return host, int(number), nil
}

// S3 is a file that says how to reach an S3 service. It converts to a bucket.Access.
type S3 struct {
	Endpoint  string `toml:"endpoint"`
	Region    string `toml:"region"`
	AccessKey string `toml:"access_key"`
	SecretKey string `toml:"secret_key"`
}

// LoadS3 reads one, which must be as closely kept as a key. With no path it gives the zero value, which suits a folder.
func LoadS3(path string) (s S3, err error) {
	if path == "" {
		return s, nil
	}
	if err = Read(path, &s); err != nil {
		return s, err
	}
	if info, err := os.Stat(path); err != nil || !closed(info) {
		return s, cmp.Or(err, fmt.Errorf("other users have access to the secret key in %s: run chmod 600 on it", path))
	}
	return s, in(path, cmp.Or(required("endpoint", s.Endpoint), required("region", s.Region), required("access_key", s.AccessKey), required("secret_key", s.SecretKey)))
}
