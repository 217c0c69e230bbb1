package audit

import (
	"fmt"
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

// runs are the kinds of run that a check can judge. Retention takes the history that most need.
type runs int

const (
	ordinary runs = 1 << iota
	fullDisks
	upgraded
	recovered
	retained
	revoked
	remade
	forged
	clocksStepped
	closed
	rekeyed
	bridged
	stripped
	paused
	awaitedWork
	flowed
	weathered
	backedUp
	leftBy
)

// signs are the entries that show an operation to have been done.
var signs = map[Kind]runs{
	Upgraded: upgraded, Recovered: recovered, Retained: retained, Revoked: revoked, Made: remade,
	Forged: forged, Stepped: clocksStepped, Closed: closed, Rekeyed: rekeyed, Bridged: bridged,
	Stripped: stripped, Paused: paused, Awaited: awaitedWork, Flowed: flowed, Weathered: weathered, BackedUp: backedUp, Left: leftBy,
}

var checks = []struct {
	name string
	run  func(*judge)
	runs runs
}{
	{"progress", (*judge).progress, ordinary | fullDisks},
	{"acknowledged-is-stored", (*judge).acknowledgedIsStored, ordinary},
	{"one-order", (*judge).oneOrder, ordinary | fullDisks},
	{"stored-once-in-order", (*judge).storedOnceInOrder, ordinary | fullDisks},
	{"exact-cursor", (*judge).exactCursor, ordinary | fullDisks},
	{"only-what-was-sent", (*judge).onlyWhatWasSent, ordinary | fullDisks},
	{"enough-copies", (*judge).enoughCopies, ordinary},
	{"one-owner", (*judge).oneOwner, ordinary},
	{"commit-was-handled", (*judge).commitWasHandled, ordinary},
	{"resume-at-commit", (*judge).resumeAtCommit, ordinary},
	{"fewest-moves", (*judge).fewestMoves, ordinary},
	{"clean-handoff", (*judge).cleanHandoff, ordinary},
	{"no-quorum-no-write", (*judge).noQuorumNoWrite, ordinary},
	{"refused-is-final", (*judge).refusedIsFinal, ordinary | fullDisks},
	{"never-stale", (*judge).neverStale, ordinary | fullDisks},
	{"catch-up-first", (*judge).catchUpFirst, ordinary},
	{"proofs-hold", (*judge).proofsHold, ordinary},
	{"only-liars-accused", (*judge).onlyLiarsAccused, ordinary | fullDisks},
	{"full-disks-drain", (*judge).fullDisksDrain, fullDisks},
	{"upgrade-carries-over", (*judge).upgradeCarriesOver, upgraded},
	{"recovery-is-called-for", (*judge).recoveryIsCalledFor, recovered},
	{"topics-kept-apart", (*judge).topicsKeptApart, retained},
	{"revoked-is-shut-out", (*judge).revokedIsShutOut, revoked},
	{"remade-group-is-another", (*judge).remadeGroupIsAnother, remade},
	{"forgeries-fail", (*judge).forgeriesFail, forged},
	{"clocks-remove-nothing", (*judge).clocksRemoveNothing, clocksStepped},
	{"only-readers-read", (*judge).onlyReadersRead, closed},
	{"old-keys-are-shut-out", (*judge).oldKeysAreShutOut, rekeyed},
	{"leavers-are-shut-out", (*judge).leaversAreShutOut, leftBy},
	{"kafka-gets-the-log", (*judge).kafkaGetsTheLog, bridged},
	{"clients-go-on", (*judge).clientsGoOn, ordinary | fullDisks},
	{"lane-by-key", (*judge).laneByKey, ordinary | fullDisks},
	{"one-map", (*judge).oneMap, ordinary | fullDisks},
	{"rejections-stay-proved", (*judge).rejectionsStayProved, stripped},
	{"silent-owners-lose-lanes", (*judge).silentOwnersLoseLanes, paused},
	{"clients-come-back", (*judge).clientsComeBack, awaitedWork},
	{"lanes-keep-flowing", (*judge).lanesKeepFlowing, flowed},
	{"outages-cost-no-lane", (*judge).outagesCostNoLane, weathered},
	{"backups-are-whole", (*judge).backupsAreWhole, backedUp},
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
	{"results-come-once", (*judge).resultsComeOnce, Results},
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
	kind := ordinary
	if len(j.of[Filled]) > 0 {
		kind = fullDisks
	}
	for sign, operation := range signs {
		if len(j.of[sign]) > 0 {
			kind |= operation
		}
	}
	var verdicts []Verdict
	for _, check := range checks {
		if check.runs&kind == 0 {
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
