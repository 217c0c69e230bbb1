package audit

import (
	"bytes"
	"context"
	"encoding/pem"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// proveAny asks for a proof of some event or, one time in four, of a rejected one. It renews the run's first proof each time.
func (r *run) proveAny(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, longestFault)
	defer cancel()
	group, err := r.client.DescribeGroup(ctx, devnet.Group) // not noted, as fewestMoves needs descriptions that do not overlap
	if err != nil {
		return
	}
	l := group.Lanes[rand.IntN(lanes)]
	offset := rand.Uint64N(l.End + 1)
	if rand.IntN(4) == 0 {
		if rejected, _ := collect(r.client.Rejected(ctx, tallylog.HistoryFilter{Group: devnet.Group})); len(rejected) > 0 {
			pick := rejected[rand.IntN(len(rejected))]
			l, offset = group.Lanes[pick.Lane], pick.Offset
		}
	}
	proof, err := r.client.Prove(ctx, devnet.Topic, l.Lane, offset)
	if err != nil {
		return // as in an outage
	}
	r.noteProof(ctx, proof, l.Lane, offset, l.Committed)
	if r.saved == nil {
		r.saved, r.savedAt = proof, position{l.Lane, offset}
	} else if renewed, err := r.client.RenewProof(ctx, r.saved); err == nil || final(err) {
		r.noteProof(ctx, renewed, r.savedAt.lane, r.savedAt.offset, 0)
	}
}

func (r *run) noteProof(ctx context.Context, proof []byte, lane int, offset, committed uint64) {
	e := Entry{Kind: Proved, Fence: tallylog.Fence{Lane: lane, Offset: offset}, Number: committed, Outcome: Done}
	if err := r.verify(r.clusterFileFor(ctx, proof), proof, &e); err != nil {
		e.Outcome, e.Note = Failed, err.Error()
	}
	r.note(e)
}

// clusterFileFor returns the admins' file, or a new export if that refuses a proof. The promise is of a
// new export, and the admins' file knows only of the changes that had ended at their last command.
func (r *run) clusterFileFor(ctx context.Context, proof []byte) string {
	admins, exported := clusterDir(r.Dir).Cluster(), filepath.Join(r.Dir, "verifier.toml")
	if _, err := tallylog.Verify(admins, proof); err == nil {
		return admins
	}
	text, err := obtain(context.WithoutCancel(ctx), "a cluster file", r.client.ClusterFile)
	if err != nil || os.WriteFile(exported, text, 0o600) != nil {
		return admins
	}
	return exported
}

// verify checks a proof as a stranger would, and fills in what it shows.
func (r *run) verify(cluster string, proof []byte, e *Entry) error {
	finding, err := tallylog.Verify(cluster, proof)
	if err != nil || finding.Event == nil {
		return errors.Join(errors.New("it shows no event"), err)
	}
	shown := finding.Event
	record := shown.Record
	if shown.Claimed != nil && shown.DisclosedBy == r.client.Member() { // with the writer, one reader makes only f
		record = *shown.Claimed
	}
	e.Events, e.Appended, e.Rejections = received([]tallylog.Record{record}), shown.Appended.UnixNano(), shown.Rejections
	e.Height = shown.Height
	for _, c := range shown.Commits {
		if e.Ledger = append(e.Ledger, c.LedgerEntry); len(c.WorkerKey) == 0 {
			e.Unsigned = append(e.Unsigned, c.HistoryEntry)
		}
	}
	block, _ := pem.Decode(proof)
	block.Bytes[rand.IntN(len(block.Bytes))] ^= 1 << rand.IntN(8)
	if altered, err := tallylog.Verify(cluster, pem.EncodeToMemory(block)); err == nil && !showsNoMore(altered.Event, shown) {
		return errors.New("with a bit changed it shows something else:\n" + string(proof) + string(pem.EncodeToMemory(block)))
	}
	return nil
}

// showsNoMore allows a proof to have lost commits, spare signers or workers' keys, but no rejection of a commit that it still shows.
func showsNoMore(altered, whole *tallylog.ProvenEvent) bool {
	if altered == nil {
		return false
	}
	rest := *altered
	rest.Commits, rest.Rejections = whole.Commits, whole.Rejections
	if altered.SpareSigners < whole.SpareSigners {
		rest.SpareSigners, rest.Renew = whole.SpareSigners, whole.Renew
	}
	owed := slices.DeleteFunc(slices.Clone(whole.Rejections), func(r tallylog.RejectedEvent) bool {
		return !slices.ContainsFunc(altered.Commits, func(c tallylog.ProvenCommit) bool { return c.Group == r.Group })
	})
	return reflect.DeepEqual(&rest, whole) && among(owed, altered.Rejections) && among(altered.Rejections, whole.Rejections) &&
		!slices.ContainsFunc(altered.Commits, func(c tallylog.ProvenCommit) bool {
			return !slices.ContainsFunc(whole.Commits, func(w tallylog.ProvenCommit) bool {
				return reflect.DeepEqual(c.LedgerEntry, w.LedgerEntry) && (len(c.WorkerKey) == 0 || bytes.Equal(c.WorkerKey, w.WorkerKey))
			})
		})
}

func among(some, all []tallylog.RejectedEvent) bool {
	return !slices.ContainsFunc(some, func(r tallylog.RejectedEvent) bool { return !slices.Contains(all, r) })
}

func (d diary) accuse(lie tallylog.Lie) {
	d.note(Entry{Kind: Accused, Brokers: []int{lie.Broker}, Outcome: Done})
}

// proveLies asks for the evidence against each broker that the cluster's status calls a liar.
func (r *run) proveLies(ctx context.Context) error {
	status, err := r.client.Status(ctx)
	for _, b := range status.Brokers {
		if !b.Lied {
			continue
		}
		e := Entry{Kind: Accused, Brokers: []int{b.ID}, Outcome: Done}
		proof, unfetched := r.client.ProveLie(ctx, b.ID)
		finding, unsound := tallylog.Verify(r.clusterFileFor(ctx, proof), proof)
		if finding.Lie == nil || finding.Lie.Broker != b.ID {
			e.Outcome, e.Note = Failed, errors.Join(errors.New("the evidence does not name it"), unfetched, unsound).Error()
		}
		r.note(e)
	}
	return err
}

// proofsHold: a proof verifies offline, and shows the event that was asked for, a time between
// its send and now, and its commit and rejection as the ledger has them.
func (j *judge) proofsHold() {
	sentAt := map[uint64]int64{}
	for s, e := range eventsOf(j.of[Sent]) {
		sentAt[e.Sum] = s.At
	}
	for _, p := range j.of[Proved] {
		at := position{p.Fence.Lane, p.Fence.Offset}
		j.require(p.Outcome == Done, "the proof of %v does not hold: %s", at, p.Note)
		j.require(slices.Equal(p.Events, []Event{{at.lane, at.offset, j.log[at]}}), "the proof of %v shows %v", at, p.Events)
		j.require(j.wellDated(p, sentAt[j.log[at]]), "%v was sent at %d, and its proof says appended at %d", at, sentAt[j.log[at]], p.Appended)
		for _, c := range p.Unsigned {
			j.require(slices.ContainsFunc(j.of[Rekeyed], func(k Entry) bool {
				return devnet.MemberName(k.Brokers[0]) == c.Member && c.Height <= k.Height && k.Began < p.At
			}), "no worker's key stands behind %+v, though its CA is in force", c)
		}
		p.Ledger = slices.DeleteFunc(slices.Clone(p.Ledger), func(c tallylog.LedgerEntry) bool { return c.Group == remadeGroup || c.Group == kafkaName })
		if len(p.Ledger) == 0 && at.offset >= p.Number {
			continue
		}
		commits := slices.DeleteFunc(slices.Clone(j.history.Ledger), func(c tallylog.LedgerEntry) bool {
			return c.Lane != at.lane || at.offset < c.From || c.To <= at.offset
		})
		rejections := slices.DeleteFunc(slices.Clone(j.history.Rejections), func(r tallylog.RejectedEvent) bool { return position{r.Lane, r.Offset} != at })
		j.require(same(p.Ledger, commits) && same(p.Rejections, rejections),
			"the proof of %v shows %+v and %+v, and the ledger %+v and %+v", at, p.Ledger, p.Rejections, commits, rejections)
	}
}

func same[T any](a, b []T) bool {
	return slices.EqualFunc(a, b, func(a, b T) bool { return reflect.DeepEqual(a, b) })
}

// onlyLiarsAccused: nobody calls an honest broker a liar, and the status names one only with evidence that holds.
func (j *judge) onlyLiarsAccused() {
	for _, cast := range j.of[Cast] {
		for _, a := range j.of[Accused] {
			j.require(slices.Contains(cast.Brokers, a.Brokers[0]) && a.Outcome == Done, "%s accused broker %d, and the liars are %v. %s", a.Who, a.Brokers[0], cast.Brokers, a.Note)
		}
	}
}

const provedRejections = 3

// proveRejections proves some rejected events. As anyone could, it then cuts out of each proof all that tells of the rejection.
func (r *run) proveRejections(ctx context.Context) error {
	rejections, err := gather(ctx, r.client.Rejected, tallylog.HistoryFilter{Group: devnet.Group})
	for _, rejected := range rejections[max(0, len(rejections)-provedRejections):] {
		file, err := prove(ctx, r.client, devnet.Topic, rejected.Lane, rejected.Offset)
		if err != nil {
			return err
		}
		r.noteProof(ctx, file, rejected.Lane, rejected.Offset, rejected.Offset+1)
		proof, _, err := dispute.Decode(file)
		if err != nil {
			return err
		}
		proof.Requests = nil
		proof.Records = slices.DeleteFunc(proof.Records, func(page *wire.Attested) bool { return page.Query.GetRecords().GetKind() == wire.GroupRecord_REJECTION })
		cut := Entry{Kind: Stripped, Fence: tallylog.Fence{Lane: rejected.Lane, Offset: rejected.Offset}}
		if finding, err := tallylog.Verify(r.clusterFileFor(ctx, file), dispute.EncodeEvent(proof)); err == nil {
			cut.Rejections = finding.Event.Rejections
			for _, c := range finding.Event.Commits {
				cut.Ledger = append(cut.Ledger, c.LedgerEntry)
			}
		}
		r.note(cut)
	}
	return err
}

// rejectionsStayProved: no proof of a rejected event can be cut down to show its commit alone.
func (j *judge) rejectionsStayProved() {
	for _, e := range j.of[Stripped] {
		j.require(len(e.Rejections) > 0 || len(e.Ledger) == 0, "the rejected event at %+v verifies as plainly committed", e.Fence)
	}
}
