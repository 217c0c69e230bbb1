package recovery

import (
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Filed is an admin's cluster file, whose last changes an earlier recovery may have given up.
type Filed struct {
	Cluster *identity.Cluster
	Changes []*wire.MembersChange
}

// Standing returns the file without the changes that f+1 of the answers show to be given up.
// If fewer say so of others, doubt tells what to do about it.
func (f Filed) Standing(answers []*wire.RecoveryAnswer) (_ Filed, doubt error) {
	standing := slices.Repeat([]int{len(f.Changes)}, int(f.Cluster.Seats()))
	for _, answer := range answers {
		var account wire.RecoveryAccount
		if len(f.Changes) == 0 || f.Cluster.Open(DomainAccount, answer.GetAccount(), &account) != nil {
			continue
		}
		// No signature covers the proofs of changes, but the account names the last.
		inForce := answer.GetChanges()
		if own, err := control.Follow(f.Cluster.First(), inForce...); err != nil || own.Version() > account.GetMembersVersion() || !ascending(inForce) {
			inForce = nil
		}
		standing[answer.GetAccount().GetBroker()] = control.Recoveries(account.GetRecoveries()).Standing(f.Changes, inForce)
	}
	n, least := slices.Sorted(slices.Values(standing))[f.Cluster.Witnesses()-1], slices.Min(standing)
	if least < n {
		doubt = fmt.Errorf("the broker of %s says that a recovery gave up version %d, which is in the cluster file: if the members confirm that, keep only its first %d [[change]] entries",
			f.Cluster.Broker(wire.Seat(slices.Index(standing, least))).GetName(), f.Changes[least].GetVersion(), least)
	}
	if n < len(f.Changes) {
		f.Changes = f.Changes[:n]
		f.Cluster, _ = control.Follow(f.Cluster.First(), f.Changes...) // as the file was checked
	}
	return f, doubt
}

// ascending reports whether Follow skips none of the changes.
func ascending(changes []*wire.MembersChange) bool {
	version := uint64(1)
	for _, change := range changes {
		if change.GetVersion() <= version {
			return false
		}
		version = change.GetVersion()
	}
	return true
}

// ReadPlan is ParseFile under the changes that stand. It refuses a plan whose author knew other
// keys for a broker, since leaving that account out would give another statement than the author's.
func (f Filed) ReadPlan(file []byte) (*Plan, error) {
	source, signatures, err := decodeFile(f.Cluster, file)
	if err != nil {
		return nil, err
	}
	f, doubt := f.Standing(source.GetAnswers())
	_, latest := FollowChanges(f.Cluster, source.GetAnswers())
	for _, answer := range source.GetAnswers() {
		signed := answer.GetAccount()
		if member := latest.Broker(wire.Seat(signed.GetBroker())); member != nil && latest.Open(DomainAccount, signed, new(wire.RecoveryAccount)) != nil {
			return nil, Doubting(fmt.Errorf("the account of %[1]s is not signed with the key that this cluster file has for it: "+
				"use the same cluster file as the plan's author, or plan again with --without %[1]s", member.GetName()), doubt)
		}
	}
	p, err := planFrom(f.Cluster, source, signatures)
	return p, Doubting(err, doubt)
}

// Doubting adds a doubt from Standing to a failure that it may explain. Either may be nil.
func Doubting(failure, doubt error) error {
	if failure == nil || doubt == nil {
		return failure
	}
	return fmt.Errorf("%w; %w", failure, doubt)
}
