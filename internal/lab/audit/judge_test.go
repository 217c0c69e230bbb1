package audit

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

// story is a small record in which every promise holds. Each entry has a name, for doctoring.
type story struct {
	names   []string
	entries map[string]*Entry
}

func (s *story) add(name string, e Entry) {
	e.At = int64(10 * (len(s.names) + 1))
	e.Began = e.At - 1
	s.names, s.entries[name] = append(s.names, name), &e
}

func (s *story) judge() []Verdict {
	var record []Entry
	for _, name := range s.names {
		if e := s.entries[name]; e != nil {
			record = append(record, *e)
		}
	}
	return Judge(record)
}

func fence(lane int, epoch, offset uint64) tallylog.Fence {
	return tallylog.Fence{Lane: lane, Epoch: epoch, Offset: offset}
}

func at(height uint64, lane int, epoch, worker uint64) tallylog.HistoryEntry {
	return tallylog.HistoryEntry{Time: time.Unix(0, 1), Height: height, Lane: lane, Epoch: epoch, Worker: worker}
}

// newStory has worker a own both lanes, until b joins and is handed lane 1.
func newStory() *story {
	s := &story{entries: map[string]*Entry{}}
	s.add("open", Entry{Kind: Opened, Producer: "p", Session: "s"})
	s.add("send 1", Entry{Kind: Sent, Producer: "p", Session: "s", Number: 1, Events: []Event{{Sum: 11}, {Lane: 1, Sum: 12}}})
	s.add("answer 1", Entry{Kind: Answered, Session: "s", Number: 1, Outcome: Done, Events: []Event{{0, 0, 0}, {1, 0, 0}}})
	s.add("join a", Entry{Kind: Joined, Who: "a", Worker: 1})
	s.add("grant a0", Entry{Kind: Granted, Who: "a", Fence: fence(0, 1, 0)})
	s.add("grant a1", Entry{Kind: Granted, Who: "a", Fence: fence(1, 1, 0)})
	for _, name := range []string{"alone", "still alone"} {
		s.add(name, Entry{Kind: Described, Group: &tallylog.GroupInfo{
			Version: 1, Workers: []tallylog.GroupWorker{{ID: 1}},
			Lanes: []tallylog.GroupLane{{Lane: 0, Owner: 1, Epoch: 1, End: 1}, {Lane: 1, Owner: 1, Epoch: 1, End: 1}},
		}})
	}
	s.add("call a1", Entry{Kind: Handled, Who: "a", Fence: fence(1, 1, 0), Outcome: Done, Events: []Event{{1, 0, 12}}})
	s.add("commit a1", Entry{Kind: Committed, Who: "a", Worker: 1, Fence: fence(1, 1, 0), Number: 1})
	s.add("join b", Entry{Kind: Joined, Who: "b", Worker: 2})
	s.add("loss a1", Entry{Kind: Lost, Who: "a", Fence: fence(1, 1, 1), Note: string(tallylog.CauseBalance)})
	s.add("grant b", Entry{Kind: Granted, Who: "b", Fence: fence(1, 2, 1)})
	for _, name := range []string{"both", "still both"} {
		s.add(name, Entry{Kind: Described, Group: &tallylog.GroupInfo{
			Version: 2, Workers: []tallylog.GroupWorker{{ID: 1}, {ID: 2}},
			Lanes: []tallylog.GroupLane{{Lane: 0, Owner: 1, Epoch: 1, End: 1}, {Lane: 1, Owner: 2, Epoch: 2, Committed: 1, End: 1}},
		}})
	}
	s.add("send 2", Entry{Kind: Sent, Producer: "p", Session: "s", Number: 2, Events: []Event{{Sum: 13}}})
	s.add("outage", Entry{Kind: Outage})
	s.entries["outage"].Began -= 15
	s.add("answer 2", Entry{Kind: Answered, Session: "s", Number: 2, Outcome: Done, Events: []Event{{0, 1, 0}}})
	s.add("reopen", Entry{Kind: Opened, Producer: "p", Session: "t", Number: 2})
	s.add("send 3", Entry{Kind: Sent, Producer: "p", Session: "s", Number: 3, Events: []Event{{Sum: 14}}})
	s.add("answer 3", Entry{Kind: Answered, Session: "s", Number: 3, Outcome: Refused})
	s.add("reject a0", Entry{Kind: Handled, Who: "a", Fence: fence(0, 1, 0), Outcome: Rejected, Events: []Event{{0, 0, 11}, {0, 1, 13}}})
	s.add("call a0", Entry{Kind: Handled, Who: "a", Fence: fence(0, 1, 1), Outcome: Done, Events: []Event{{0, 1, 13}}})
	s.add("read", Entry{Kind: Read, Who: "r", Events: []Event{{0, 0, 11}, {0, 1, 13}}})
	s.add("cast", Entry{Kind: Cast, Brokers: []int{5, 6}})
	s.add("accusation", Entry{Kind: Accused, Brokers: []int{5}, Outcome: Done})
	s.add("proof", Entry{
		Kind: Proved, Fence: fence(0, 0, 0), Number: 2, Outcome: Done, Events: []Event{{0, 0, 11}}, Appended: 25,
		Ledger: []tallylog.LedgerEntry{{HistoryEntry: at(5, 0, 1, 1), To: 2}}, Rejections: []tallylog.RejectedEvent{{HistoryEntry: at(5, 0, 1, 1)}},
	})
	s.add("end", Entry{Kind: Ended, Producer: string(worker), Outcome: Refused})
	s.add("return", Entry{Kind: Returned, Height: 8, Number: 9})
	s.add("stored", Entry{Kind: Stored, Brokers: []int{0, 1, 2}, Events: []Event{{0, 0, 11}, {1, 0, 12}, {0, 1, 13}}})
	s.add("stored too", Entry{Kind: Stored, Brokers: []int{2, 3, 4}, Events: []Event{{0, 0, 11}, {1, 0, 12}, {0, 1, 13}}})
	s.add("too few", Entry{Kind: Stored, Brokers: []int{0, 1}})
	s.add("history", Entry{
		Kind:       History,
		Ledger:     []tallylog.LedgerEntry{{HistoryEntry: at(3, 1, 1, 1), To: 1}, {HistoryEntry: at(5, 0, 1, 1), To: 2}},
		Rejections: []tallylog.RejectedEvent{{HistoryEntry: at(5, 0, 1, 1)}},
		Moves: []tallylog.LaneMove{
			{HistoryEntry: at(1, 0, 1, 1)}, {HistoryEntry: at(1, 1, 1, 1)},
			{HistoryEntry: at(3, 1, 2, 2), Previous: 1, Offset: 1, Cause: tallylog.CauseBalance},
		},
	})
	return s
}

// newFullStory is the same story on disks that filled, and of which retention took the first event.
func newFullStory() *story {
	s := newStory()
	s.entries["still alone"].Kind = Filled
	for _, name := range []string{"stored", "stored too", "too few"} {
		delete(s.entries, name)
	}
	s.add("kept", Entry{Kind: Kept, Events: []Event{{1, 0, 12}, {0, 1, 13}}})
	s.add("trimmed", Entry{Kind: Trimmed, Outcome: Refused})
	return s
}

// newOperatedStory is the same story with every operation done, and with a thief for its producer and for worker a.
func newOperatedStory() *story {
	s := newStory()
	for _, e := range s.entries {
		switch {
		case e.Who == "a":
			e.Who = "worker-4.1"
		case e.Kind == Opened, e.Kind == Sent:
			e.Who = "producer-3.1"
		}
	}
	s.add("upgrade", Entry{Kind: Upgraded, Number: 1, Height: 4})
	s.entries["upgrade"].At = s.entries["both"].Began
	s.add("rules", Entry{Kind: Ruled, Number: 2})
	s.add("recovery", Entry{Kind: Recovered, Status: &tallylog.Status{Problems: []tallylog.Problem{{Kind: tallylog.ProblemRecovery}}}})
	s.entries["recovery"].At = s.entries["send 2"].At - 1
	s.add("quiet", Entry{Kind: Retained, Retention: &operator.TopicRetention{}, Events: []Event{{0, 0, 11}}})
	s.add("held", Entry{Kind: Retained, Note: heldTopic, Retention: &operator.TopicRetention{HeldLane: new(uint32)}, Events: []Event{{0, 0, 15}}})
	s.add("busy", Entry{Kind: Retained, Note: busyTopic, Retention: &operator.TopicRetention{RemovedBy: operator.RetentionBytes, KeptBytes: busyRetention}})
	s.add("revocation", Entry{Kind: Revoked})
	s.add("forgery", Entry{Kind: Forged, Outcome: Refused})
	s.add("step", Entry{Kind: Stepped})
	s.add("closing", Entry{Kind: Closed, Outcome: Refused})
	s.entries["closing"].Began = s.entries["reopen"].Began - 1
	s.add("find", Entry{Kind: Found, Note: "a file"})
	s.add("new CA", Entry{Kind: Rekeyed, Brokers: []int{1}, Outcome: Refused})
	s.add("leaver", Entry{Kind: Left, Brokers: []int{7}, Outcome: Refused})
	s.add("fetch", Entry{Kind: Fetched, Events: []Event{{0, 0, 11}, {0, 1, 13}}})
	s.add("Kafka's ledger", Entry{Kind: Bridged, Ledger: []tallylog.LedgerEntry{{To: 2}}})
	s.add("cut proof", Entry{Kind: Stripped})
	s.add("backup", Entry{Kind: BackedUp, Outcome: Done, Events: []Event{{0, 0, 11}, {0, 1, 13}, {1, 0, 12}}})
	s.addCalm()
	for i, name := range []string{"deleted", "remade"} {
		id := uint64(i + 1)
		s.add(name, Entry{
			Kind: Made, Outcome: Refused, Group: &tallylog.GroupInfo{ID: id, Version: id, Lanes: []tallylog.GroupLane{{Committed: 2}}},
			Ledger: []tallylog.LedgerEntry{{HistoryEntry: tallylog.HistoryEntry{GroupID: id, Epoch: id}, To: 2}},
		})
	}
	return s
}

func TestASoundRecordPassesEveryCheck(t *testing.T) {
	ran := map[string]bool{}
	for _, v := range slices.Concat(newStory().judge(), newFullStory().judge(), newOperatedStory().judge()) {
		if ran[v.Check] = true; v.Judged == 0 || len(v.Violations) > 0 {
			t.Errorf("%+v", v)
		}
	}
	if len(ran) != len(checks) {
		t.Errorf("%d of %d checks ran", len(ran), len(checks))
	}
}

func TestEachCheckFailsOnADoctoredRecord(t *testing.T) {
	type record = map[string]*Entry
	doctorings := map[string]map[string]func(record){
		"progress": {
			"a wait in vain":    func(r record) { r["return"].Kind = Hung },
			"a run with no end": func(r record) { delete(r, "history") },
		},
		"acknowledged-is-stored": {
			"some brokers lack an event": func(r record) { r["stored too"].Events = r["stored too"].Events[:2] },
			"a wrong position":           func(r record) { r["answer 2"].Events[0].Offset = 0 },
		},
		"one-order": {
			"a reader sees another order": func(r record) { r["read"].Events = []Event{{0, 0, 13}, {0, 1, 11}} },
			"a reader jumps":              func(r record) { r["read"].Events = r["read"].Events[1:] },
			"a batch is not at its fence": func(r record) { r["call a0"].Fence.Offset = 0 },
		},
		"stored-once-in-order": {
			"a retry is stored twice": func(r record) { r["stored"].Events = append(r["stored"].Events, Event{0, 2, 13}) },
			"half a send is stored":   func(r record) { r["stored"].Events = slices.Delete(r["stored"].Events, 1, 2) },
			"a row is missing":        func(r record) { r["send 2"].Number = 3 },
			"rows change places":      func(r record) { r["stored"].Events = []Event{{0, 0, 13}, {1, 0, 12}, {0, 1, 11}} },
		},
		"exact-cursor": {
			"it is behind": func(r record) { r["reopen"].Number = 1 },
			"it is ahead":  func(r record) { r["reopen"].Number = 3 },
		},
		"only-what-was-sent": {"a forgery": func(r record) { r["call a0"].Events[0].Sum = 99 }},
		"enough-copies":      {"f copies are trusted": func(r record) { r["too few"].Events = []Event{{0, 0, 11}} }},
		"one-owner": {
			"two workers in one epoch":  func(r record) { r["call a0"].Who = "b" },
			"an epoch is granted twice": func(r record) { r["history"].Moves[2].Epoch = 1 },
			"a stale commit":            func(r record) { r["history"].Ledger[0].Height = 4 },
			"a stranger's commit":       func(r record) { r["history"].Ledger[1].Worker = 2 },
			"calls overlap":             func(r record) { r["call a0"].Began -= 15 },
		},
		"commit-was-handled": {
			"it passes a failed call":  func(r record) { r["call a0"].Outcome = Failed },
			"a silent rejection":       func(r record) { r["history"].Rejections = nil },
			"it is credited twice":     func(r record) { r["history"].Ledger = append(r["history"].Ledger, r["history"].Ledger[1]) },
			"an accepted one vanishes": func(r record) { r["commit a1"].Number = 2 },
		},
		"resume-at-commit": {
			"a new owner starts early": func(r record) { r["grant b"].Fence.Offset = 0 },
			"an owner skips":           func(r record) { r["reject a0"].Outcome = Failed },
		},
		"fewest-moves": {
			"a lane moves and comes back": func(r record) { r["still both"].Group.Lanes[0].Epoch = 3 },
			"a stall leaves the group uneven": func(r record) {
				r["history"].Moves[2].Cause, r["still both"].Group.Lanes[1].Owner = tallylog.CauseStall, 1
			},
			"a stall is cover for other moves": func(r record) {
				r["history"].Moves[2].Cause, r["still both"].Group.Lanes[0].Epoch = tallylog.CauseStall, 5
			},
			"a newcomer gets nothing": func(r record) { r["still both"].Group.Lanes[1].Owner = 1 },
		},
		"clean-handoff": {
			"a settled event is handed on":       func(r record) { r["history"].Moves[2].Offset = 0 },
			"a taken lane is called handed over": func(r record) { r["loss a1"].Fence.Offset = 2 },
		},
		"no-quorum-no-write": {"an acknowledgement in an outage": func(r record) { r["outage"].At += 15 }},
		"refused-is-final": {
			"a refused send is stored": func(r record) { r["answer 2"].Outcome = Refused },
			"an error of neither kind": func(r record) { r["answer 3"].Outcome = Failed },
		},
		"never-stale": {
			"a commit moves back": func(r record) { r["still both"].Group.Lanes[1].Committed = 0 },
			"an append is missed": func(r record) { r["alone"].Group.Lanes[0].End = 0 },
		},
		"catch-up-first": {"a vote from an old disk": func(r record) { r["return"].Number = 7 }},
		"proofs-hold": {
			"it does not verify":     func(r record) { r["proof"].Outcome = Failed },
			"another event":          func(r record) { r["proof"].Events[0] = Event{0, 1, 13} },
			"other content":          func(r record) { r["proof"].Events[0].Sum = 12 },
			"a time before the send": func(r record) { r["proof"].Appended = 15 },
			"a time yet to come":     func(r record) { r["proof"].Appended = 1000 },
			"another's commit":       func(r record) { r["proof"].Ledger[0].Worker = 2 },
			"no worker's key":        func(r record) { r["proof"].Unsigned = []tallylog.HistoryEntry{at(5, 0, 1, 1)} },
			"no commit":              func(r record) { r["proof"].Ledger = nil },
			"no rejection":           func(r record) { r["proof"].Rejections = nil },
		},
		"only-liars-accused": {
			"an honest broker": func(r record) { r["accusation"].Brokers = []int{4} },
			"with no evidence": func(r record) { r["accusation"].Outcome = Failed },
		},
		"full-disks-drain": {
			"an acknowledged event never comes": func(r record) { delete(r, "call a1") },
			"what is kept has changed":          func(r record) { r["kept"].Events[0].Sum = 99 },
			"what is kept lacks its end":        func(r record) { r["kept"].Events[1] = Event{0, 0, 11} },
			"a read jumps what is gone":         func(r record) { r["trimmed"].Events = []Event{{0, 1, 13}} },
			"a read of what is gone is silent":  func(r record) { r["trimmed"].Outcome = Failed },
		},
		"upgrade-carries-over": {
			"the rules go back":       func(r record) { r["rules"].Number = 1 },
			"the old ledger vanishes": func(r record) { r["upgrade"].Height = 3 },
			"commits stop":            func(r record) { r["upgrade"].Height = 6 },
		},
		"recovery-is-called-for": {
			"the status hides the need": func(r record) { r["recovery"].Status.Problems[0].Kind = tallylog.ProblemDown },
			"appends never resume":      func(r record) { r["answer 2"].Outcome = Unknown },
		},
		"topics-kept-apart": {
			"a quiet topic is cut":          func(r record) { r["quiet"].Retention.RemovedBy = operator.RetentionBytes },
			"an uncommitted event goes":     func(r record) { r["held"].Events = nil },
			"a hold is not shown":           func(r record) { r["held"].Retention.HeldLane = nil },
			"a hold stops another topic":    func(r record) { r["busy"].Retention.RemovedBy = "" },
			"a removed event is read":       func(r record) { r["busy"].Events = []Event{{0, 0, 16}} },
			"a topic is cut below its size": func(r record) { r["busy"].Retention.KeptBytes-- },
			"a topic stays far too large":   func(r record) { r["busy"].Retention.KeptBytes *= 3 },
		},
		"revoked-is-shut-out": {
			"it opens a session": func(r record) { r["reopen"].Began = r["revocation"].At + 1 },
			"it appends":         func(r record) { r["send 2"].At = r["revocation"].At + 1 },
			"it commits":         func(r record) { r["call a0"].Began = r["revocation"].At + 1 },
		},
		"remade-group-is-another": {
			"the old worker goes on":    func(r record) { r["deleted"].Outcome = "" },
			"the id is used again":      func(r record) { r["remade"].Group.ID, r["remade"].Ledger[0].GroupID = 1, 1 },
			"versions start again":      func(r record) { r["remade"].Group.Version = 1 },
			"epochs start again":        func(r record) { r["remade"].Ledger[0].Epoch = 1 },
			"it inherits offsets":       func(r record) { r["remade"].Ledger[0].From = 1 },
			"the ledgers are mixed":     func(r record) { r["remade"].Ledger[0].GroupID = 1 },
			"the old ledger disappears": func(r record) { r["deleted"].Ledger = nil },
		},
		"clients-go-on": {
			"a worker gives up":             func(r record) { r["end"].Outcome = Failed },
			"a bystander is told of a loss": func(r record) { r["end"].Producer, r["end"].Outcome = string(reader), Bereft },
			"a loss with no grant":          func(r record) { delete(r, "grant a1") },
		},
		"slow-brokers-give-way": {"one stays": func(r record) { r["expectation"].Outcome = Failed }},
		"fence-settles-once":    {"an event is never settled": func(r record) { r["call a0"].Outcome = Failed }},
		"lane-by-key":           {"a key strays": func(r record) { r["send 2"].Events[0].Lane = 1 }},
		"one-map": {
			"a version has two owners": func(r record) { r["still both"].Group.Lanes[1].Owner = 1 },
			"a version falls":          func(r record) { r["still both"].Group.Version = 1 },
		},
		"rejections-stay-proved": {"the commit is left": func(r record) { r["cut proof"].Ledger = r["history"].Ledger }},
		"silent-owners-lose-lanes": {
			"one keeps a lane": func(r record) { r["pause"].Group.Lanes[0].Owner = 2 },
			"one keeps its session": func(r record) {
				r["pause"].Group.Workers = append(r["pause"].Group.Workers, tallylog.GroupWorker{ID: 2})
			},
		},
		"clients-come-back":     {"one never does": func(r record) { r["wait"].Producer = "b" }},
		"lanes-keep-flowing":    {"one waits": func(r record) { r["call a0"].Began, r["reject a0"].Began = int64(time.Minute), int64(time.Minute) }},
		"outages-cost-no-lane":  {"a worker is called silent": func(r record) { r["history"].Moves[2].Cause = tallylog.CauseSilence }},
		"forgeries-fail":        {"one is accepted": func(r record) { r["forgery"].Outcome = Done }},
		"clocks-remove-nothing": {"an event goes": func(r record) { r["step"].Number = 1 }},
		"only-readers-read": {
			"a stranger reads":     func(r record) { r["closing"].Outcome = Done },
			"a disk shows a value": func(r record) { r["find"].Began = r["reopen"].Began },
			"the search is blind":  func(r record) { delete(r, "find") },
		},
		"old-keys-are-shut-out": {"one opens a session": func(r record) { r["new CA"].Outcome = Done }},
		"leavers-are-shut-out":  {"one opens a session": func(r record) { r["leaver"].Outcome = Done }},
		"backups-are-whole": {
			"its export fails":             func(r record) { r["backup"].Outcome = Failed },
			"it lacks an acknowledged one": func(r record) { r["backup"].Events = r["backup"].Events[:2] },
			"it has another event":         func(r record) { r["backup"].Events = append(r["backup"].Events, Event{0, 2, 14}) },
			"it has a gap":                 func(r record) { r["backup"].Began, r["backup"].Events = 0, r["backup"].Events[1:] },
		},
		"kafka-gets-the-log": {
			"another event":            func(r record) { r["fetch"].Events[0].Sum = 12 },
			"a commit passes an event": func(r record) { r["fetch"].Events = r["fetch"].Events[1:] },
			"the ledger has a gap":     func(r record) { r["Kafka's ledger"].Ledger[0].From = 1 },
		},
	}
	for _, check := range checks {
		if len(doctorings[check.name]) == 0 {
			t.Errorf("nothing shows that %s can fail", check.name)
		}
		for name, doctor := range doctorings[check.name] {
			s := newStory()
			if check.sign == Filled {
				s = newFullStory()
			} else if check.sign != ordinary && check.sign != anyRun {
				s = newOperatedStory()
			}
			doctor(s.entries)
			if !slices.ContainsFunc(s.judge(), func(v Verdict) bool { return v.Check == check.name && len(v.Violations) > 0 }) {
				t.Errorf("%s passes although: %s", check.name, name)
			}
		}
	}
}

func TestEpochsMustJumpAtARecoveryThatFoundNoOwner(t *testing.T) {
	for epoch, sound := range map[uint64]bool{2: false, 1 << 40: true} {
		later := at(9, 0, epoch, 2)
		later.Time = later.Time.Add(2 * longestFault)
		j := index([]Entry{{Kind: Recovered}, {Kind: History, Moves: []tallylog.LaneMove{{HistoryEntry: at(1, 0, 1, 1)}, {HistoryEntry: later}}}})
		j.verdict = &Verdict{}
		if j.epochsFollow(); (j.verdict.Violations == nil) != sound {
			t.Errorf("epoch %d: %v", epoch, j.verdict.Violations)
		}
	}
}

func TestEpochsJumpOnceAtEachRecoveryWhetherOrNotItFoundAnOwner(t *testing.T) {
	const far = 1 << 40
	grant := func(minute time.Duration, epoch uint64) tallylog.LaneMove {
		m := tallylog.LaneMove{HistoryEntry: at(uint64(minute), 0, epoch, 1)}
		m.Time = m.Time.Add(minute * time.Minute)
		return m
	}
	ended := grant(2, 1)
	ended.Worker, ended.Cause = 0, tallylog.CauseRecovery
	for name, c := range map[string]struct {
		later []tallylog.LaneMove
		sound bool
	}{
		"only the first found one": {[]tallylog.LaneMove{ended, grant(3, far), grant(4, far+1), grant(6, 2*far)}, true},
		"neither did":              {[]tallylog.LaneMove{grant(3, far), grant(6, 2*far), grant(7, 2*far+1)}, true},
		"no grant came between":    {[]tallylog.LaneMove{grant(6, 2*far), grant(7, 2*far+1)}, true},
		"no jump at the second":    {[]tallylog.LaneMove{ended, grant(3, far), grant(6, far+1)}, false},
		"a jump between them":      {[]tallylog.LaneMove{ended, grant(3, far), grant(4, 2*far), grant(6, 3*far)}, false},
		"a jump after both":        {[]tallylog.LaneMove{grant(3, far), grant(6, 2*far), grant(7, 3*far)}, false},
	} {
		j := index([]Entry{
			{Kind: Recovered, Began: int64(2 * time.Minute)}, {Kind: Recovered, Began: int64(5 * time.Minute)},
			{Kind: History, Moves: append([]tallylog.LaneMove{grant(1, 1)}, c.later...)},
		})
		j.verdict = &Verdict{}
		if j.epochsFollow(); (j.verdict.Violations == nil) != c.sound {
			t.Errorf("%s: %v", name, j.verdict.Violations)
		}
	}
}

func TestOperationsThatCannotBePlayedAreRefused(t *testing.T) {
	for names, valid := range map[string]bool{
		"recovery,revocation,upgrade,remake,retention": true, "party": false, "remake,remake": false, "remake,upgrade": true, "retention,upgrade": true, "recovery,loss": false,
	} {
		if _, err := ParseOperations(strings.Split(names, ",")); (err == nil) != valid {
			t.Errorf("%s: %v", names, err)
		}
	}
}

func TestTheGuaranteesNameEveryCheckAndOnlyTestsThatExist(t *testing.T) {
	const root = "../../.."
	page, err := os.ReadFile(filepath.Join(root, "docs/guarantees.md"))
	if err != nil {
		t.Fatal(err)
	}
	var names []string
	for _, check := range checks {
		names = append(names, check.name)
	}
	for _, check := range errandChecks {
		names = append(names, check.name)
	}
	for _, name := range names {
		if !strings.Contains(string(page), "`"+name+"`") {
			t.Errorf("the page does not name the check %s", name)
		}
	}
	var rows int
	for _, row := range regexp.MustCompile("(?m)^\\| `([a-z/.]+)` \\| (.*)$").FindAllStringSubmatch(string(page), -1) {
		rows++
		files, _ := filepath.Glob(filepath.Join(root, row[1], "*_test.go"))
		for _, test := range regexp.MustCompile(`Test\w+`).FindAllString(row[2], -1) {
			if !slices.ContainsFunc(files, func(file string) bool {
				source, _ := os.ReadFile(file)
				return strings.Contains(string(source), "\nfunc "+test+"(")
			}) {
				t.Errorf("%s has no %s", row[1], test)
			}
		}
	}
	if rows == 0 {
		t.Error("the page has no table of tests")
	}
}

func TestAnEpochJumpsAtARecoveryAndOnlyThen(t *testing.T) {
	const far = 1<<40 + 1
	for _, test := range []struct {
		epoch uint64
		cause tallylog.Cause
		sound bool
	}{
		{far, tallylog.CauseRecovery, true}, {2, tallylog.CauseRecovery, false}, {far, tallylog.CauseEnded, false},
	} {
		s := newOperatedStory()
		history := s.entries["history"]
		history.Moves = append(history.Moves, tallylog.LaneMove{HistoryEntry: at(9, 0, test.epoch, 2), Offset: 2, Cause: test.cause})
		broken := slices.ContainsFunc(s.judge(), func(v Verdict) bool { return v.Check == "one-owner" && len(v.Violations) > 0 })
		if broken == test.sound {
			t.Errorf("%+v is judged broken: %v", test, broken)
		}
	}
}

func TestOnlyALyingLeaderExcusesAnEarlyDate(t *testing.T) {
	for allowed, cause := range map[time.Duration]Entry{0: {Kind: Led, Height: 6}, time.Second: {Kind: Led, Height: 7}} {
		if j, proof := index([]Entry{cause, {Kind: Operated, Note: string(Sites)}}), (Entry{Height: 7}); !j.wellDated(proof, int64(allowed)) || j.wellDated(proof, int64(allowed)+1) {
			t.Errorf("an entry of the kind %s does not allow just %v", cause.Kind, allowed)
		}
	}
}
