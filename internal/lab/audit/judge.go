package audit

import (
	"fmt"
	"iter"
	"slices"

	"github.com/tallyway/tallylog"
)

// maxViolations is how many each check lists.
const maxViolations = 5

// Verdict is what one check found.
type Verdict struct {
	Check string
	// Judged counts the things that it compared. With none, passing means nothing.
	Judged     int
	Violations []string
}

// These stand for every run, and for every one whose disks were not filled.
const anyRun, ordinary Kind = "any", "ordinary"

// checks each judge the runs that have an entry of some kind. Retention on full disks takes the history that most need.
var checks = []struct {
	name string
	run  func(*judge)
	sign Kind
}{
	{"progress", (*judge).progress, anyRun},
	{"acknowledged-is-stored", (*judge).acknowledgedIsStored, ordinary},
	{"one-order", (*judge).oneOrder, anyRun},
	{"stored-once-in-order", (*judge).storedOnceInOrder, anyRun},
	{"exact-cursor", (*judge).exactCursor, anyRun},
	{"only-what-was-sent", (*judge).onlyWhatWasSent, anyRun},
	{"enough-copies", (*judge).enoughCopies, ordinary},
	{"one-owner", (*judge).oneOwner, ordinary},
	{"commit-was-handled", (*judge).commitWasHandled, ordinary},
	{"resume-at-commit", (*judge).resumeAtCommit, ordinary},
	{"fewest-moves", (*judge).fewestMoves, ordinary},
	{"clean-handoff", (*judge).cleanHandoff, ordinary},
	{"no-quorum-no-write", (*judge).noQuorumNoWrite, ordinary},
	{"refused-is-final", (*judge).refusedIsFinal, anyRun},
	{"never-stale", (*judge).neverStale, anyRun},
	{"catch-up-first", (*judge).catchUpFirst, ordinary},
	{"proofs-hold", (*judge).proofsHold, ordinary},
	{"only-liars-accused", (*judge).onlyLiarsAccused, anyRun},
	{"full-disks-drain", (*judge).fullDisksDrain, Filled},
	{"upgrade-carries-over", (*judge).upgradeCarriesOver, Upgraded},
	{"recovery-is-called-for", (*judge).recoveryIsCalledFor, Recovered},
	{"topics-kept-apart", (*judge).topicsKeptApart, Retained},
	{"revoked-is-shut-out", (*judge).revokedIsShutOut, Revoked},
	{"remade-group-is-another", (*judge).remadeGroupIsAnother, Made},
	{"forgeries-fail", (*judge).forgeriesFail, Forged},
	{"clocks-remove-nothing", (*judge).clocksRemoveNothing, Stepped},
	{"only-readers-read", (*judge).onlyReadersRead, Closed},
	{"old-keys-are-shut-out", (*judge).oldKeysAreShutOut, Rekeyed},
	{"leavers-are-shut-out", (*judge).leaversAreShutOut, Left},
	{"kafka-gets-the-log", (*judge).kafkaGetsTheLog, Bridged},
	{"clients-go-on", (*judge).clientsGoOn, anyRun},
	{"lane-by-key", (*judge).laneByKey, anyRun},
	{"one-map", (*judge).oneMap, anyRun},
	{"rejections-stay-proved", (*judge).rejectionsStayProved, Stripped},
	{"silent-owners-lose-lanes", (*judge).silentOwnersLoseLanes, Paused},
	{"clients-come-back", (*judge).clientsComeBack, Awaited},
	{"lanes-keep-flowing", (*judge).lanesKeepFlowing, Flowed},
	{"outages-cost-no-lane", (*judge).outagesCostNoLane, Weathered},
	{"backups-are-whole", (*judge).backupsAreWhole, BackedUp},
	{"fence-settles-once", (*judge).fenceSettlesOnce, ordinary},
	{"slow-brokers-give-way", (*judge).asExpected, Expected},
}

// errandChecks need only the entries of their errand.
var errandChecks = []struct {
	name   string
	run    func(*judge)
	errand Operation
}{
	{"readers-skip-nothing", (*judge).readersSkipNothing, Readers},
	{"sends-span-topics", (*judge).sendsSpanTopics, Topics},
	{"groups-begin-as-approved", (*judge).groupsBeginAsApproved, Ledgers},
	{"ledger-hides-nothing", (*judge).ledgerHidesNothing, Ledgers},
	{"loss-is-told", (*judge).lossIsTold, Loss},
	{"commands-keep-lines-whole", (*judge).commandsKeepLinesWhole, Commands},
	{"kafka-stores-once", (*judge).kafkaStoresOnce, Kcat},
	{"narrow-links-pass", (*judge).narrowLinksPass, Narrow},
	{"keys-keep-order", (*judge).keysKeepOrder, Split},
	{"paused-lanes-stand", (*judge).pausedLanesStand, Split},
	{"keys-open-no-more", (*judge).keysOpenNoMore, Holders},
	{"results-come-once", allOf((*judge).resultsComeOnce, (*judge).asExpected), Results},
	{"participants-are-named", (*judge).participantsAreNamed, Closing},
	{"only-the-barred-is-passed", allOf((*judge).commitWasHandled, (*judge).asExpected), Closing},
	{"own-groups-stop", (*judge).ownGroupsStop, Closing},
	{"slow-workers-shed", (*judge).slowWorkersShed, Slow},
	{"archives-are-whole", (*judge).archivesAreWhole, Archives},
	{"archives-outlast-buckets", allOf((*judge).asExpected, (*judge).appendsHold, (*judge).backupsAreWhole), Buckets},
	{"kafka-follows-changes", allOf((*judge).asExpected, (*judge).keysKeepOrder, (*judge).fetchedIsStored), Gateway},
	{"powers-are-bounded", allOf((*judge).asExpected, (*judge).appendsHold), Members},
	{"producers-move-safely", allOf((*judge).asExpected, (*judge).appendsHold), Relays},
	{"only-the-lost-is-skipped", allOf((*judge).asExpected, (*judge).appendsHold, (*judge).fetchedIsStored), Rot},
	{"spools-are-only-caches", allOf((*judge).asExpected, (*judge).appendsHold, (*judge).commitWasHandled), Spools},
	{"topics-keep-one-order", (*judge).topicsKeepOneOrder, Matching},
	{"topics-stay-apart", (*judge).asExpected, Medley},
	{"lost-proofs-lapse", (*judge).asExpected, Loss},
}

type position struct {
	lane   int
	offset uint64
}

type send struct {
	session string
	number  uint64
}

// judge is a record, indexed.
type judge struct {
	verdict        *Verdict
	record         []Entry
	of             map[Kind][]Entry
	sends, answers map[send]Entry
	// log is what the honest brokers held at the end or, after full disks, what the
	// group was first given. places is where each sum is in it.
	log     map[position]uint64
	places  map[uint64][]position
	ends    map[int]uint64
	history Entry
	grants  map[tenure]tallylog.LaneMove
	// next has, for each epoch that was followed by another, the grant of that one.
	next map[tenure]tallylog.LaneMove
}

// Judge runs every check on a record that is in order of time. If the run did not get
// to its end, there is nothing to compare with, and only the first check and those of errands run.
func Judge(record []Entry) []Verdict {
	parts := map[Operation][]Entry{}
	for _, e := range record {
		parts[e.Errand] = append(parts[e.Errand], e)
	}
	j := index(parts[""])
	var verdicts []Verdict
	for _, check := range checks {
		if !j.shows(check.sign) {
			continue
		}
		j.verdict = &Verdict{Check: check.name}
		check.run(j)
		verdicts = append(verdicts, *j.verdict)
		if len(j.of[History]) == 0 {
			break
		}
	}
	for _, check := range errandChecks {
		if len(parts[check.errand]) == 0 {
			continue
		}
		j := index(parts[check.errand])
		j.verdict = &Verdict{Check: check.name}
		if j.require(len(j.of[Stored]) > 0, "%s did not get to its end", check.errand); len(j.of[Stored]) > 0 {
			check.run(j)
		}
		verdicts = append(verdicts, *j.verdict)
	}
	return verdicts
}

func (j *judge) shows(sign Kind) bool {
	return sign == anyRun || sign == ordinary && len(j.of[Filled]) == 0 || len(j.of[sign]) > 0
}

func index(record []Entry) *judge {
	j := &judge{
		record: record, of: map[Kind][]Entry{}, sends: map[send]Entry{}, answers: map[send]Entry{}, grants: map[tenure]tallylog.LaneMove{},
		log: map[position]uint64{}, places: map[uint64][]position{}, ends: map[int]uint64{}, next: map[tenure]tallylog.LaneMove{},
	}
	for _, e := range record {
		j.of[e.Kind] = append(j.of[e.Kind], e)
		switch {
		case e.Kind == Sent:
			j.sends[send{e.Session, e.Number}] = e
		case e.Kind == Answered:
			j.answers[send{e.Session, e.Number}] = e
		case e.Kind == History:
			j.history = e
		case e.Kind == Stored && len(j.of[Stored]) == 1, e.Kind == Handled && len(j.of[Filled]) > 0:
			j.learn(e.Events)
		}
	}
	epochs := map[int]uint64{}
	for _, m := range j.history.Moves {
		if m.Worker != 0 {
			j.grants[tenure{m.Lane, m.Epoch}], j.next[tenure{m.Lane, epochs[m.Lane]}] = m, m
			epochs[m.Lane] = m.Epoch
		}
	}
	return j
}

func (j *judge) learn(events []Event) {
	for _, e := range events {
		at := e.position()
		if _, known := j.log[at]; !known {
			j.log[at], j.places[e.Sum], j.ends[at.lane] = e.Sum, append(j.places[e.Sum], at), max(j.ends[at.lane], at.offset+1)
		}
	}
}

func (e Event) position() position { return position{e.Lane, e.Offset} }

func (j *judge) require(holds bool, format string, args ...any) {
	j.verdict.Judged++
	if !holds && len(j.verdict.Violations) < maxViolations {
		j.verdict.Violations = append(j.verdict.Violations, fmt.Sprintf(format, args...))
	}
}

// allRefused is for entries that tell of something which must not be allowed.
func (j *judge) allRefused(kind Kind) {
	for _, e := range j.of[kind] {
		j.require(e.Outcome == Refused, "%s %s %v: a call that is not allowed ended as %s", kind, e.Note, e.Brokers, e.Outcome)
	}
}

// asExpected: each promise that one answer settles was kept.
func (j *judge) asExpected() {
	for _, e := range j.of[Expected] {
		j.require(e.Outcome == Done, "it is not so that %s: %s", e.Note, e.Complaint)
	}
}

func allOf(checks ...func(*judge)) func(*judge) {
	return func(j *judge) {
		for _, check := range checks {
			check(j)
		}
	}
}

// eventsOf yields each event of some entries, with its entry.
func eventsOf(entries []Entry) iter.Seq2[*Entry, Event] {
	return func(yield func(*Entry, Event) bool) {
		for i := range entries {
			if slices.ContainsFunc(entries[i].Events, func(e Event) bool { return !yield(&entries[i], e) }) {
				return
			}
		}
	}
}

// allPlaced requires that a log have each send that was acknowledged before a time, where its answer said.
func (j *judge) allPlaced(log map[position]uint64, before int64, holder any) {
	for _, a := range j.of[Answered] {
		if a.Outcome == Done && a.At < before {
			j.require(j.placed(a, log), "send %d of %s is not at %v in %v", a.Number, a.Session, a.Events, holder)
		}
	}
}

func (j *judge) deliveries() []Entry { return slices.Concat(j.of[Handled], j.of[Read], j.of[Stored]) }

// progress: faults cost only time, and no process ends by itself.
func (j *judge) progress() {
	for _, e := range j.of[Hung] {
		j.require(false, "%s", e.Note)
	}
	j.require(len(j.of[History]) > 0, "the run did not get to its end")
}

// catchUpFirst: a broker with an old or empty disk votes only once it has what was decided before it started.
func (j *judge) catchUpFirst() {
	for _, e := range j.of[Returned] {
		j.require(e.Number >= e.Height, "%s voted at height %d, though others had %d before it started", e.Note, e.Number, e.Height)
	}
}

// neverStale: a description shows every append, commit and epoch that anyone had seen before it was asked for.
func (j *judge) neverStale() {
	type marks struct{ end, committed, epoch uint64 }
	seen := map[int]marks{}
	raise := func(lane int, m marks) {
		old := seen[lane]
		seen[lane] = marks{max(old.end, m.end), max(old.committed, m.committed), max(old.epoch, m.epoch)}
	}
	earlier := j.record
	for _, d := range slices.SortedFunc(slices.Values(j.of[Described]), byBeginning) {
		for ; len(earlier) > 0 && earlier[0].At < d.Began; earlier = earlier[1:] {
			switch e := earlier[0]; e.Kind {
			case Answered, Read, Handled:
				for _, event := range e.Events {
					raise(event.Lane, marks{end: event.Offset + 1})
				}
			case Granted, Committed:
				raise(e.Fence.Lane, marks{committed: max(e.Fence.Offset, e.Number), epoch: e.Fence.Epoch})
			case Described:
				for _, l := range e.Group.Lanes {
					raise(l.Lane, marks{l.End, l.Committed, l.Epoch})
				}
			}
		}
		for _, l := range d.Group.Lanes {
			m := seen[l.Lane]
			j.require(l.End >= m.end && l.Committed >= m.committed && l.Epoch >= m.epoch, "%+v was described after %+v had been seen", l, m)
		}
	}
}
