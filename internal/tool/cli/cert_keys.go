package cli

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/member"
)

const (
	// offlineAfter is how long a new certificate waits for a cluster, which its CA's machine need not reach.
	offlineAfter = 10 * time.Second
	// conflictPause follows a publication that another change of the configuration has overtaken.
	conflictPause = 100 * time.Millisecond
)

var errOffline = errors.New("the cluster was not reached")

func (a *app) certReadingKeys() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reading-keys --dir FOLDER",
		Short: "Give a member's readers and workers the keys that they lack; it needs no vote",
		Long: `Give each reader and worker in the folder the reading keys that it lacks, and publish them.

Run it once a topic is made that a limit such as 'sal*' covers, after a certificate was issued
out of the cluster's reach, and after a recovery. It also replaces every key that a revoked
holder has, and puts in force the key that setup reading-key has made.`,
		Example: "  tallylog cert reading-keys --dir bank-a",
		Args:    arguments(0),
	}
	return a.inFolder(cmd, func(f *member.Folder, _ []string) error {
		done, err := a.settleKeys(cmd.Context(), f, member.Purpose{Adopt: true}, a.timeout, true)
		if done.noteHolders(f); err != nil {
			return err
		}
		return a.report("version", fmt.Sprint(done.cluster.Version()))
	})
}

// settled is a plan, and the configuration that it led to.
type settled struct {
	member.KeysPlan
	cluster *identity.Cluster
}

func dialBriefly(ctx context.Context, issue func() (config.Credentials, error)) (*tallylog.Client, error) {
	credentials, err := issue()
	if err != nil {
		return nil, err
	}
	// It would warn that its brief certificate expires soon.
	return tallylog.DialWith(ctx, tallylog.Credentials(credentials), tallylog.WithLogger(slog.New(slog.DiscardHandler)))
}

// settleKeys plans a member's reading keys by what the cluster has, and publishes them if told to.
func (a *app) settleKeys(ctx context.Context, f *member.Folder, why member.Purpose, patience time.Duration, publish bool) (done settled, err error) {
	defer func() { err = exitWith(exitCode(err), err) }() // or a command of the folder would blame its input
	c, err := dialBriefly(ctx, f.BriefAdmin)
	if err != nil {
		return done, fmt.Errorf("%w: %w", errOffline, err)
	}
	defer func() { _ = c.Close() }()
	conn := blocking.Of(c)
	first, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if _, err := conn.Describe(first); err != nil {
		return done, fmt.Errorf("%w: %w", errOffline, unwritten(err))
	}
	if done, err = a.planKeys(ctx, conn, f, why, publish); err != nil || !publish {
		return done, err
	}
	if err = done.keepNote(f.Dir, f); err == nil && why.Leaver == nil {
		err = a.grantBacklogs(ctx, c, f, &done.KeysPlan)
	}
	return done, err
}

// planKeys gives each try a whole timeout while versions go by, since participants publish in turn.
func (a *app) planKeys(ctx context.Context, conn *blocking.Conn, f *member.Folder, why member.Purpose, publish bool) (settled, error) {
	for version, deadline := uint64(0), time.Now(); ; time.Sleep(conflictPause) {
		if now := conn.Cluster().Version(); now != version {
			version, deadline = now, time.Now().Add(a.timeout)
		}
		trying, cancel := context.WithDeadline(ctx, deadline)
		done, err := tryKeys(trying, conn, f, why, publish)
		if cancel(); !errors.Is(err, tallylog.ErrConflict) {
			return done, err
		}
	}
}

func tryKeys(ctx context.Context, conn *blocking.Conn, f *member.Folder, why member.Purpose, publish bool) (done settled, _ error) {
	history, current, err := conn.AppliedChanges(ctx)
	if err != nil {
		return done, unwritten(err)
	}
	if done.cluster, err = conn.Cluster().Instead(current); err != nil {
		return done, err
	}
	if done.KeysPlan, err = f.PlanKeys(done.cluster, history, why); err != nil || done.Publication == nil || !publish {
		return done, err
	}
	if _, err = conn.Submit(ctx, done.Publication); err == nil {
		_, _ = conn.Describe(ctx) // only for the version's number
		done.cluster = conn.Cluster()
	}
	return done, err
}

// keepNote writes it where recover sign looks, which is beside the admin's certificate.
func (s settled) keepNote(dir string, f *member.Folder) error {
	if s.Note == nil {
		return nil
	}
	return config.Replace(config.KeyNotePath(dir, f.Card.Name), s.Note, config.Public)
}

func (s settled) noteHolders(f *member.Folder) {
	if len(s.Postponed) > 0 {
		note("there is no room for the keys of %s, which certificates name: run tallylog cert reading-keys when such a topic is made", strings.Join(s.Postponed, ", "))
	}
	for _, holder := range s.Holders {
		noteHandOut(f, holder)
	}
	if len(s.Holders) > 0 {
		note("until a holder has its new keys, its reads of those private topics fail and its lanes wait. It needs no restart")
	}
}

func noteHandOut(f *member.Folder, holder identity.Peer) {
	if path, isKeyFile := f.KeysFile(holder.Name); isKeyFile {
		note("%s needs its new reading keys: hand it %s again", holder.Name, path)
	} else {
		note("%s needs its new reading keys: add %s to the end of its key file", holder.Name, path)
	}
}

// privateTopics names those that a member reads and limits allow.
func privateTopics(c *identity.Cluster, name string, limits identity.Limits) []string {
	self, _ := c.MemberNamed(name)
	return slices.DeleteFunc(c.PrivateTopicsOf(self), func(topic string) bool { return !limits.Allow(identity.KindTopic, topic) })
}

// giveTopicKeys gives a new limited holder those of its topics.
func (a *app) giveTopicKeys(ctx context.Context, f *member.Folder, holder identity.Peer) error {
	if holder.Limits == "" || !holder.Roles.Has(member.ReadingRoles) {
		return nil
	}
	later := "tallylog cert reading-keys --dir " + f.Dir
	done, err := a.settleKeys(ctx, f, member.Purpose{Newcomer: &holder}, min(a.timeout, offlineAfter), true)
	switch {
	case errors.Is(err, errOffline):
		note("%s has no key to any private topic yet. If it is to read one, run %s: %v", holder.Name, later, err)
		return nil
	case err != nil:
		return fmt.Errorf("%s was issued, but may lack keys of its topics. Run %s before it reads a private topic: %w", holder.Name, later, err)
	case f.Card.Participant() && done.cluster.Rules() < identity.SixthRules:
		note("until tallylog cluster upgrade, a participant has one reading key, so %s has the one that opens all its private topics", holder.Name)
		return nil
	case done.cluster.Rules() < identity.FifthRules:
		note("until tallylog cluster upgrade, topics have no keys of their own, so %s has the one that opens all the member's", holder.Name)
		return nil
	}
	if topics := privateTopics(done.cluster, f.Card.Name, holder.Limits); len(topics) > 0 {
		note("%s has the keys of %s", holder.Name, strings.Join(topics, ", "))
	}
	if f.Card.Participant() {
		note("a participant has keys only for the private topics that it reads: once it reads another, run %s", later)
	} else if slices.ContainsFunc(holder.Limits.Units(), isTopicPattern) {
		note("a pattern has the keys only of topics that exist: once another is made, run %s", later)
	}
	return nil
}

func isTopicPattern(unit string) bool {
	return strings.HasPrefix(unit, string(identity.KindTopic)) && strings.HasSuffix(unit, "*")
}

// folderOf finds the member's folder, as the first of some that has its CA.
func folderOf(c *identity.Cluster, self wire.MemberID, dirs ...string) (*member.Folder, error) {
	for _, dir := range dirs {
		if f, err := member.Open(dir); err == nil && f.Serves(c, self) {
			return f, nil
		}
	}
	return nil, fmt.Errorf("the CA of %s is not in %s", c.Member(self).GetName(), strings.Join(slices.Compact(dirs), " or "))
}

// folderFor looks beside a certificate and the profile, unless it is given a place.
func (a *app) folderFor(conn *blocking.Conn, certificate, dir string) (*member.Folder, error) {
	dirs := []string{dir}
	if dir == "" {
		dirs = []string{filepath.Dir(certificate), filepath.Dir(a.profilePath())}
	}
	return folderOf(conn.Cluster(), conn.Core.Credential.Member, dirs...)
}

// revokeAsCA follows a revocation that failed, as the thief of many admins' keys can bring about. Brokers serve
// the newest certificate first, and the CA has room of its own in a full list.
func (a *app) revokeAsCA(ctx context.Context, conn *blocking.Conn, arg, dir string, serials []identity.Serial, failure error) error {
	keptOut := ctx.Err() == nil && !errors.Is(failure, tallylog.ErrDenied) && !errors.Is(failure, tallylog.ErrInvalid)
	f, unfound := a.folderFor(conn, arg, dir)
	if !keptOut || unfound != nil {
		return failure
	}
	note("trying again with the member's CA: %v", failure)
	c, err := dialBriefly(ctx, f.CAAdmin)
	if err != nil {
		return failure
	}
	defer func() { _ = c.Close() }()
	ctx, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	revoke := &wire.Revoke{}
	for _, serial := range serials {
		revoke.Serials = append(revoke.Serials, serial[:])
	}
	if _, err := blocking.Of(c).Submit(ctx, &wire.Request{Op: &wire.Request_Revoke{Revoke: revoke}}); errors.Is(err, tallylog.ErrRefused) {
		return failure // whose outcome may be unknown
	} else if err != nil {
		return err
	}
	if err := conn.Profile.NoteRevoked(revoke.Serials); err != nil {
		note("the revocation could not be noted, so repeat it after any recovery from a backup: %v", err)
	}
	return nil
}

// checkOpenVotes fails if a proposal has a reading key that the member has since given up. It asks under
// a new certificate, since the admin may be the holder that was revoked.
func (a *app) checkOpenVotes(ctx context.Context, f *member.Folder) error {
	c, err := dialBriefly(ctx, f.BriefAdmin)
	if err != nil {
		return err
	}
	defer func() { _ = c.Close() }()
	ctx, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	proposals, err := c.Admin().Proposals(ctx)
	if err != nil {
		return fmt.Errorf("an open proposal might bring back its reading key, so run this again: %w", err)
	}
	for _, p := range proposals {
		wanted := map[string]string{}
		for _, d := range p.Changes {
			if d.Subject == "member "+f.Card.Name {
				wanted[d.Setting] = d.New
			}
		}
		if key := wanted["reading_key"]; key != "" && wanted["ca"] == "" && !strings.Contains(key, base64.StdEncoding.EncodeToString(f.Card.ReadingKey)) {
			return fmt.Errorf("proposal %s would bring back a reading key that it may have. Have that withdrawn, and run this again", p.ID)
		}
	}
	return nil
}

// shutOut closes later events to a holder that has been revoked. It has only a number unless the certificate was given.
func (a *app) shutOut(ctx context.Context, conn *blocking.Conn, holder identity.Peer, arg, dir string) error {
	byNumber := holder.Roles == 0
	if !byNumber && !holder.Roles.Has(member.ReadingRoles) {
		// Another certificate of its key may have had those roles.
		f, err := a.folderFor(conn, arg, dir)
		if err != nil {
			note("if its key ever had a reader's or a worker's certificate, run this again with --dir, where the member's folder is")
			return nil
		} else if read, err := f.HasRead(holder.Key); !read {
			return err
		}
	}
	asking, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	_, err := conn.Describe(asking)
	c, self := conn.Cluster(), conn.Core.Credential.Member
	if err == nil && c.Rules() < identity.FifthRules {
		note("if it could read, it still has the member's reading key. Replace that with tallylog setup reading-key, or revoke it again after tallylog cluster upgrade")
		return nil
	}
	if c.Participant(self) && !c.HasTopicKeys(self) {
		const left = "if it could read, it still has the participant's reading key. Make another with tallylog setup reading-key, and have the voters run member reading-keys"
		if err != nil || c.PrivateTopicsOf(self) != nil {
			return exitWith(exitFailed, errors.New("it is revoked, but "+left))
		}
		note(left)
		return nil
	}
	f, unfound := a.folderFor(conn, arg, dir)
	if unfound != nil {
		unfound = fmt.Errorf("it is revoked, but any reading key that it has still opens later events from a broker's disk. Run this again with --dir, where the member's folder is: %w", unfound)
		if err == nil && dir == "" && c.PrivateTopicsOf(self) == nil {
			note("%v", unfound)
			return nil
		}
		return exitWith(exitFailed, unfound)
	}
	if byNumber {
		if holder, err = f.Holder(holder.Serial); err != nil {
			return err
		} else if read, err := f.HasRead(holder.Key); !read && !holder.Roles.Has(member.ReadingRoles) {
			return err
		}
	}
	done, err := a.settleKeys(ctx, f, member.Purpose{Leaver: &holder}, a.timeout, true)
	if err != nil {
		done.noteHolders(f)
		return fmt.Errorf("it is revoked, but its reading keys still open later events from a broker's disk, so run this again: %w", err)
	}
	if err := done.keepNote(filepath.Dir(conn.Profile.CertificatePath), f); err != nil {
		note("the new keys could not be noted, so run tallylog cert reading-keys after any recovery from a backup: %v", err)
	}
	for _, k := range done.Replaced {
		if k.Topic == "" {
			note("the member has a new reading key, so back up reading.key in %s again", f.Dir)
		} else if slices.Contains(privateTopics(done.cluster, f.Card.Name, ""), k.Topic) {
			note("topic %s has moved to generation %d of its key", k.Topic, k.Generation)
		}
	}
	if err := a.checkOpenVotes(ctx, f); err != nil {
		done.noteHolders(f)
		return exitWith(exitFailed, fmt.Errorf("it is revoked, but %w", err))
	}
	note("later events of private topics are closed to it. Earlier ones stay open to it if it gets a copy of them, as from a broker's disk")
	done.noteHolders(f)
	return nil
}
