package member

import (
	"bytes"
	"crypto"
	"crypto/ecdh"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

// Purpose says why a member's reading keys are looked at. With no field set, every holder
// in the folder gets what it should have, and what a revoked one has is replaced.
type Purpose struct {
	// Newcomer is the only holder to get keys. No key is then replaced, so no other holder is held up.
	Newcomer *identity.Peer
	// Leaver is a revoked holder, whose certificate need not be in the folder.
	Leaver *identity.Peer
	// Adopt moves to the reading key on the card.
	Adopt bool
}

// KeysPlan is what the cluster and the holders must get. The holders' files in the folder have it already.
type KeysPlan struct {
	// Publication is nil if the cluster has all the keys.
	Publication *wire.Request
	// New lists the keys that it brings, and Replaced those of them that take the place of one that a revoked holder has.
	New, Replaced []identity.TopicKey
	// Postponed names the topics, yet to be made, for whose keys it has no room.
	Postponed []string
	// Backlogs are what limited holders need grants for, once the publication is in force.
	Backlogs []Backlog
	// Holders need their files again.
	Holders []identity.Peer
	// Note is for a recovery that loses the publication. It is nil unless a key has ever been replaced.
	Note []byte
}

// planner works out one member's keys under one version of the configuration.
type planner struct {
	*Folder
	cluster *identity.Cluster
	self    wire.MemberID
	secrets []*ecdh.PrivateKey  // all that the member has had
	past    []identity.TopicKey // all that it has published
	live    []identity.Peer
	leaked  given // what revoked holders have had
}

// PlanKeys puts the reading keys in holders' files, and signs a publication if one is needed. The history must end with c.
func (f *Folder) PlanKeys(c *identity.Cluster, history []*wire.AppliedChange, why Purpose) (plan KeysPlan, err error) {
	p := &planner{Folder: f, cluster: c}
	p.self, _ = c.MemberNamed(f.Card.Name)
	if len(c.Member(p.self).GetReadingKey()) == 0 && len(f.Card.ReadingKey) == 0 {
		return plan, nil
	}
	if err := p.load(history, why); err != nil {
		return plan, err
	}
	var next []identity.TopicKey
	if p.publishes() {
		var topics []string
		topics, plan.Postponed = p.topics(history, why)
		if next, err = p.next(topics, why); err != nil {
			return plan, err
		}
	}
	for _, k := range next {
		if now := p.inForce(k.Topic); !bytes.Equal(k.Public, now.Public) {
			if plan.New = append(plan.New, k); why.Newcomer == nil && p.leaks(now) {
				plan.Replaced = append(plan.Replaced, k)
			}
		}
	}
	holders := slices.DeleteFunc(slices.Clone(p.live), func(h identity.Peer) bool { return why.Newcomer != nil && h.Key != why.Newcomer.Key })
	plan.Backlogs = p.backlogs(history, holders)
	for _, holder := range holders {
		lacked, err := f.give(holder, p.keysFor(holder, slices.Concat(p.past, next)))
		if err != nil {
			return plan, err
		}
		// An earlier run may have written the file, and then failed to publish.
		if lacked || slices.ContainsFunc(plan.New, func(k identity.TopicKey) bool { return needs(holder, k) }) {
			plan.Holders = append(plan.Holders, holder)
		}
	}
	publishing := next != nil // even if it only drops a key
	if plan.Note, err = p.note(history, publishing, next); err == nil && publishing {
		plan.Publication, err = c.Publish(f.authority.Signer, p.self, identity.EncodeTopicKeys(next))
	}
	return plan, err
}

// note covers the last publication if there is to be no other, since the run that made it may not have learnt of its success.
func (p *planner) note(history []*wire.AppliedChange, publishing bool, next []identity.TopicKey) ([]byte, error) {
	own, version := p.inForce(""), uint64(0)
	for _, change := range history {
		before, after := identity.Named(change.GetBefore().GetMembers(), p.Card.Name), identity.Named(change.GetAfter().GetMembers(), p.Card.Name)
		if !slices.EqualFunc(before.GetTopicKeys(), after.GetTopicKeys(), bytes.Equal) {
			version = change.After.Version
		}
	}
	if publishing {
		own, version = next[0], p.cluster.Version()+1
	}
	if version == 0 || p.leaks(own) || len(p.leaked.Keys) == 0 && bytes.Equal(own.Public, p.cluster.Member(p.self).ReadingKey) {
		return nil, nil
	}
	return recovery.NoteKey(p.cluster, p.authority.Signer, p.self, version, own.Public)
}

// renewKeyNote goes with each new certificate, so that the note outlasts the former CA as those do.
func (f *Folder) renewKeyNote() error {
	path := config.KeyNotePath(f.Dir, f.Card.Name)
	note, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || !f.changingCA() {
		return nil
	}
	known, self, unread := f.cluster()
	if err := errors.Join(err, unread); err != nil || !f.Serves(known.Cluster, self) {
		return err
	}
	if note, err = recovery.RenewKeyNote(known.Cluster, f.authority.Signer, self, note); err != nil {
		return err
	}
	return config.Replace(path, note, config.Public)
}

func (p *planner) publishes() bool {
	return p.cluster.HasTopicKeys(p.self) && len(p.inForce("").Public) > 0
}

func (p *planner) inForce(topic string) identity.TopicKey {
	return identity.KeyInForce(p.cluster.Member(p.self), topic)
}

func (p *planner) load(history []*wire.AppliedChange, why Purpose) (err error) {
	if p.secrets, err = p.memberKeys(); err != nil {
		return err
	}
	seen := map[string]bool{}
	for _, change := range history {
		for _, m := range change.GetAfter().GetMembers() {
			for _, k := range identity.TopicKeys(m) {
				if m.Name == p.Card.Name && !seen[string(k.Public)] {
					p.past, seen[string(k.Public)] = append(p.past, k), true
				}
			}
		}
	}
	holders, err := p.readers()
	if err != nil {
		return err
	}
	if why.Leaver != nil {
		leaver := *why.Leaver
		if !slices.ContainsFunc(holders, func(h identity.Peer) bool { return h.Key == leaver.Key }) {
			leaver.Name = "" // which may be another's here
			holders = append(holders, leaver)
		}
		if err := p.recordLeaver(leaver, p.secrets); err != nil {
			return err
		}
	}
	for _, holder := range holders {
		had, err := p.record(holder)
		if err != nil {
			return err
		}
		if holder.Member = p.self; holder.Name == "" || had.Revoked || p.cluster.KeyRevoked(holder) { // a recovery may have lost the revocation
			p.leaked.Keys = append(p.leaked.Keys, had.Keys...)
		} else {
			p.live = append(p.live, holder)
		}
	}
	// A revoked holder's certificate may have been deleted.
	for _, serial := range p.cluster.Member(p.self).GetRevoked() {
		var had given
		path := p.givenPath(identity.Serial(serial))
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := config.Read(path, &had); err != nil {
			return err
		}
		p.leaked.Keys = append(p.leaked.Keys, had.Keys...)
	}
	return nil
}

// leaks reports whether a revoked holder has a key, or the member's key from which it comes.
func (p *planner) leaks(k identity.TopicKey) bool {
	from := slices.DeleteFunc(slices.Clone(p.secrets), func(key *ecdh.PrivateKey) bool { return !p.leaked.has(key.PublicKey().Bytes()) })
	return p.leaked.has(k.Public) || private.SecretOf(k, from) != nil
}

// base returns the member's key from which the topics' are to come. It draws one if a revoked holder has the present one.
func (p *planner) base(why Purpose) (*ecdh.PrivateKey, error) {
	k, onCard := p.inForce(""), identity.TopicKey{Public: p.Card.ReadingKey}
	if why.Adopt || why.Newcomer == nil && p.leaks(k) {
		k = onCard
	}
	if why.Newcomer == nil && p.leaks(k) {
		key, err := p.drawReadingKey()
		if err != nil {
			return nil, err
		}
		p.secrets = append(p.secrets, key)
		return key, p.writeCard()
	}
	if key := private.SecretOf(k, p.secrets); key != nil {
		return key, nil
	}
	return nil, fmt.Errorf("%s lacks %v: add it from a backup, or make another with tallylog setup reading-key", p.Path(readingKeyFile), k)
}

// next returns the list that the member should have, or nil if the one in force will do.
func (p *planner) next(topics []string, why Purpose) ([]identity.TopicKey, error) {
	base, err := p.base(why)
	if err != nil {
		return nil, err
	}
	own := identity.TopicKey{Public: base.PublicKey().Bytes()}
	next, due := []identity.TopicKey{own}, !bytes.Equal(own.Public, p.inForce("").Public)
	due = due || why.Newcomer == nil && slices.ContainsFunc(identity.TopicKeys(p.cluster.Member(p.self)), p.leaks) // even one that is to be dropped
	for _, topic := range topics {
		k := p.inForce(topic)
		leaks := why.Newcomer == nil && p.leaks(k)
		if k.Generation == 0 || leaks || private.SecretOf(k, []*ecdh.PrivateKey{base}) == nil {
			covered := slices.ContainsFunc(p.live, func(h identity.Peer) bool { return needs(h, identity.TopicKey{Topic: topic}) })
			if why.Newcomer != nil {
				covered = needs(*why.Newcomer, identity.TopicKey{Topic: topic})
			}
			due = due || leaks || covered
			k = p.nextGeneration(base, topic)
		}
		next = append(next, k)
	}
	if !due {
		return nil, nil
	}
	return next, nil
}

// topics names all that get a key, and not only those that need one now. That saves publications, and no
// later limited holder can open what goes under the member's own key.
func (p *planner) topics(history []*wire.AppliedChange, why Purpose) (names, postponed []string) {
	if p.cluster.Participant(p.self) { // which may publish no others
		return p.cluster.PrivateTopicsOf(p.self), nil
	}
	for _, t := range p.cluster.Config.Topics {
		names = append(names, t.Name)
	}
	advance := p.awaitedTopics(history)
	// A newcomer can be refused, but nothing may keep a key from being replaced.
	if room := identity.MaxTopicKeys - 1 - len(names); why.Newcomer == nil {
		if control.AdvanceSpent(p.cluster, history, p.self) {
			room = 0
		}
		room = min(room, len(advance))
		advance, postponed = advance[:room], advance[room:]
	}
	return slices.Sorted(slices.Values(append(names, advance...))), postponed
}

// awaitedTopics names those that holders are limited to, and that may yet be made. Any that have keys come first.
func (p *planner) awaitedTopics(history []*wire.AppliedChange) []string {
	var keyed, keyless []string
	seen := map[string]bool{}
	for _, t := range identity.LastTermsIn(history, p.cluster.Config) {
		seen[t.Name] = true
	}
	for _, holder := range p.live {
		for _, unit := range holder.Limits.Units() {
			name, ok := strings.CutPrefix(unit, string(identity.KindTopic))
			if !ok || strings.HasSuffix(name, "*") || seen[name] {
				continue
			}
			if seen[name] = true; p.inForce(name).Generation > 0 {
				keyed = append(keyed, name)
			} else {
				keyless = append(keyless, name)
			}
		}
	}
	return append(keyed, keyless...)
}

// nextGeneration passes over any that a revoked holder has, since a recovery may have given up its publication.
func (p *planner) nextGeneration(base *ecdh.PrivateKey, topic string) identity.TopicKey {
	k := identity.TopicKey{Topic: topic}
	for _, old := range p.past {
		// The thief of a CA may have published any number.
		if old.Topic == topic && old.Generation > k.Generation && private.SecretOf(old, p.secrets) != nil {
			k.Generation = old.Generation
		}
	}
	for k.Public == nil || p.leaked.has(k.Public) {
		k.Generation++
		k.Public = private.Derive(base, topic, k.Generation).PublicKey().Bytes()
	}
	return k
}

// needs reports whether a holder must be handed a key. One with no limits derives the topics' from the member's.
func needs(holder identity.Peer, k identity.TopicKey) bool {
	if holder.Limits == "" {
		return k.Topic == ""
	}
	return k.Topic != "" && holder.Limits.Allow(identity.KindTopic, k.Topic)
}

func (p *planner) keysFor(holder identity.Peer, published []identity.TopicKey) (keys []*ecdh.PrivateKey) {
	if holder.Limits == "" || !p.cluster.HasTopicKeys(p.self) {
		return p.secrets
	}
	for _, k := range published {
		if !needs(holder, k) {
			continue
		}
		if key := private.SecretOf(k, p.secrets); key != nil {
			keys = append(keys, key)
		}
	}
	return keys
}

// Holder returns the certificate in the folder that a serial number ends. Of an unknown one it has only
// as much of the key as the number gives away, and the roles that must be feared.
func (f *Folder) Holder(serial identity.Serial) (identity.Peer, error) {
	holders, _, err := f.Certificates()
	if i := slices.IndexFunc(holders, serial.Ends); i >= 0 {
		return holders[i], nil
	}
	unknown := identity.Peer{Roles: ReadingRoles}
	copy(unknown.Key[:], serial[:])
	return unknown, err
}

// Serves reports whether the folder has a CA that counts for a member.
func (f *Folder) Serves(c *identity.Cluster, m wire.MemberID) bool {
	ca, err := identity.KeyOf(f.authority.Signer)
	return err == nil && c.HasIssuer(m, ca)
}

// BriefAdmin returns credentials that last an hour and are never written down, so that the CA's machine needs no profile.
func (f *Folder) BriefAdmin() (config.Credentials, error) {
	_, signer, err := ed25519.GenerateKey(nil)
	if err != nil {
		return config.Credentials{}, err
	}
	return f.briefAdmin("reading-keys", signer)
}

// CAAdmin is BriefAdmin for the CA's own key.
func (f *Folder) CAAdmin() (config.Credentials, error) { return f.briefAdmin("ca", f.authority.Signer) }

func (f *Folder) briefAdmin(name string, signer crypto.Signer) (config.Credentials, error) {
	cluster, err := os.ReadFile(f.Path(ClusterFile))
	if err != nil {
		return config.Credentials{}, err
	}
	key, err := identity.KeyOf(signer)
	if err != nil {
		return config.Credentials{}, err
	}
	now := time.Now()
	der, err := f.authority.Issue(identity.Peer{
		Name: name, Roles: identity.Admin | identity.Reader, Key: key,
		NotBefore: now.Add(-backdating).UnixNano(), NotAfter: now.Add(time.Hour).UnixNano(),
	})
	keys, _ := config.ReadSaved(f.Path(readingKeyFile)) // PlanKeys says if they are needed and missing
	return config.Credentials{ClusterFile: cluster, Fingerprint: f.fingerprint, Member: f.Card.Name, Certificate: der, Signer: signer, ReadingKeys: keys}, err
}
