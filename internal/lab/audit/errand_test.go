package audit

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

// newErrandStory is the ordinary story as an errand's, with the entries that only errands have.
func newErrandStory(o Operation) *story {
	s := newStory()
	for _, name := range []string{"stored too", "too few"} {
		delete(s.entries, name)
	}
	s.add("expectation", Entry{Kind: Expected, Outcome: Done})
	switch o {
	case Rot:
		s.add("taken", Entry{Kind: Fetched, Events: []Event{{0, 0, 11}}})
	case Readers:
		s.add("closing", Entry{Kind: Closed, Outcome: Refused})
		s.add("view", Entry{Kind: Viewed, Events: []Event{{0, 0, 11}}})
		s.entries["view"].Began = s.entries["send 2"].At - 1
	case Topics:
		s.add("too large", Entry{Kind: Overstepped, Outcome: Refused})
	case Ledgers:
		s.add("start", Entry{Kind: Begun, Note: laterGroup, Number: 5, Group: &tallylog.GroupInfo{Lanes: []tallylog.GroupLane{{Committed: 5}}}})
		s.add("found", Entry{Kind: Recalled, Outcome: Done, Ledger: []tallylog.LedgerEntry{{From: 5, To: 9}}})
		s.add("gone", Entry{Kind: Recalled, Outcome: Refused, Number: 9})
	case Loss:
		s.add("lost send", Entry{Kind: Sent, Producer: "p", Session: "t", Number: 3, Events: []Event{{Sum: 15}}})
		s.add("lost answer", Entry{Kind: Answered, Who: "p", Session: "t", Number: 3, Outcome: Done, Events: []Event{{0, 2, 0}}})
		s.add("lost read", Entry{Kind: Read, Who: "r@1", Events: []Event{{0, 2, 15}}})
		s.add("loss", Entry{Kind: GivenUp, Outcome: Done})
		s.entries["loss"].Began = s.entries["lost send"].At
		s.add("p is told", Entry{Kind: Ended, Who: "p", Outcome: Bereft})
		s.add("r is told", Entry{Kind: Ended, Who: "r", Outcome: Bereft})
	case Commands:
		s.add("exit", Entry{Kind: Exited, Note: "produce", Number: 3})
		s.add("taken", Entry{Kind: Fetched, Note: "--group", Events: []Event{{Sum: 11}, {Sum: 12}, {Sum: 13}}})
	case Kcat:
		s.add("exit", Entry{Kind: Exited, Number: 1})
	case Holders:
		s.add("revoked", Entry{Kind: Viewed, Lanes: []int{0}, Events: []Event{{0, 0, 11}}, Number: 1})
		s.entries["revoked"].Began = s.entries["send 2"].At - 1
		s.add("limited", Entry{Kind: Viewed, Lanes: []int{1}, Outcome: Refused, Number: 1})
	case Split, Gateway:
		s.entries["send 2"].Events[0].Lane = 2
		moved := []Event{{2, 0, 15}}
		s.add("moved send", Entry{Kind: Sent, Producer: "p", Session: "t", Number: 3, Events: moved})
		s.add("grant a2", Entry{Kind: Granted, Who: "a", Fence: fence(2, 2, 0)})
		s.add("call a2", Entry{Kind: Handled, Who: "a", Fence: fence(2, 2, 0), Outcome: Done, Events: moved})
		s.add("moved read", Entry{Kind: Read, Who: "r", Events: moved})
		s.entries["stored"].Events = append(s.entries["stored"].Events, moved...)
		s.entries["history"].Moves = append(s.entries["history"].Moves, tallylog.LaneMove{HistoryEntry: at(6, 2, 2, 1)})
		s.entries["history"].Ledger = append(s.entries["history"].Ledger, tallylog.LedgerEntry{HistoryEntry: at(7, 2, 2, 1), To: 1})
		for _, name := range []string{"halt", "still halted"} {
			s.add(name, Entry{Kind: Halted, Lanes: []int{0}, Group: &tallylog.GroupInfo{Lanes: []tallylog.GroupLane{{Paused: true}}}})
		}
	case Results:
		s.add("results", Entry{Kind: Emitted, Events: []Event{{0, 0, 12}, {0, 1, 11}, {0, 2, 13}}})
		c := s.entries["history"].Ledger[1]
		s.add("trace", Entry{Kind: Traced, Events: []Event{{0, 1, 11}}, Inputs: &tallylog.ProvenInputs{Worker: c.Worker, Lane: c.Lane, From: c.From, To: c.To}})
	case Closing:
		s.add("late send", Entry{Kind: Overstepped, Outcome: Refused})
		s.add("size", Entry{Kind: Retained, Retention: &operator.TopicRetention{KeptBytes: 12 << 10}})
		s.add("proof", Entry{Kind: Proved, Events: []Event{{0, 0, 11}}})
		s.add("cut", Entry{Kind: Divided, Ends: []uint64{1, 1}})
		s.add("day", Entry{Kind: Fetched, Events: []Event{{0, 0, 11}, {1, 0, 12}}})
		s.add("idle", Entry{Kind: Trimmed, Outcome: Refused})
		s.add("vote", Entry{Kind: Barred, Events: []Event{{}}})
		s.entries["reject a0"].Outcome, s.entries["history"].Rejections[0].Approvers = Failed, "a,b,c,d,e"
	case Archives, Buckets:
		s.add("archive", Entry{Kind: BackedUp, Outcome: Done, Events: slices.Clone(s.entries["stored"].Events)})
		s.add("proof", Entry{Kind: Proved, Events: []Event{{0, 0, 11}}, Ledger: []tallylog.LedgerEntry{{To: 1}}})
	case Matching:
		for date, sum := range []uint64{11, 12, 13} {
			s.add(fmt.Sprint("date ", sum), Entry{Kind: Dated, Appended: int64(date + 1), Events: []Event{{Sum: sum}}})
		}
		maps.DeleteFunc(s.entries, func(_ string, e *Entry) bool { return e.Kind == Handled })
		for _, sum := range []uint64{11, 12, 13} {
			s.add(fmt.Sprint("match ", sum), Entry{Kind: Handled, Fence: fence(0, max(sum-11, 1), 0), Outcome: Done, Events: []Event{{Sum: sum}}})
		}
	case Slow:
		s.addCalm()
	case Narrow:
		delete(s.entries, "answer 3")
	}
	for _, e := range s.entries {
		e.Errand = o
	}
	return s
}

func TestEachErrandsCheckPassesASoundRecordAndFailsOnADoctoredOne(t *testing.T) {
	type record = map[string]*Entry
	twice := func(r record) { r["stored"].Events = append(r["stored"].Events, Event{0, 2, 13}) }
	unkept := func(r record) { r["expectation"].Outcome = Failed }
	doctorings := map[string]map[string]func(record){
		"archives-outlast-buckets": {"a wrong answer": unkept, "a copy lacks its end": func(r record) { r["archive"].Events = r["archive"].Events[:2] }},
		"kafka-follows-changes":    {"a wrong answer": unkept, "a record is stored twice": twice},
		"powers-are-bounded":       {"a wrong answer": unkept, "a row is stored twice": twice},
		"producers-move-safely":    {"a wrong answer": unkept, "a row is stored twice": twice},
		"only-the-lost-is-skipped": {"a wrong answer": unkept, "a neighbour changes": func(r record) { r["taken"].Events[0].Sum = 12 }},
		"topics-stay-apart":        {"a batch has another topic's events": unkept},
		"lost-proofs-lapse":        {"a wrong verdict": unkept},
		"spools-are-only-caches": {
			"one outlives its topic":   unkept,
			"one yields another event": func(r record) { r["call a0"].Events[0].Sum = 99 },
			"an event never arrives":   func(r record) { r["history"].Ledger = r["history"].Ledger[:1] },
		},
		"readers-skip-nothing": {
			"a closed event is committed":  func(r record) { r["call a0"].Events[0].Sum = 99 },
			"a removed reader reads":       func(r record) { r["closing"].Outcome = Done },
			"an old key opens a later row": func(r record) { r["view"].Events[0].Sum = 13 },
		},
		"sends-span-topics": {
			"one topic lacks its part":     func(r record) { r["stored"].Events = slices.Delete(r["stored"].Events, 1, 2) },
			"a send past a limit is taken": func(r record) { r["too large"].Outcome = Done },
		},
		"groups-begin-as-approved": {
			"it begins elsewhere":      func(r record) { r["start"].Group.Lanes[0].Committed = 6 },
			"a sound start is refused": func(r record) { r["start"].Group = nil },
		},
		"ledger-hides-nothing": {
			"no commit and no error": func(r record) { r["gone"].Outcome = Done },
			"a kept event's is gone": func(r record) { r["gone"].Number = 5 },
			"the group is not known": func(r record) { r["found"].Outcome = Failed },
		},
		"loss-is-told": {
			"no warning":             func(r record) { r["loss"].Outcome = "" },
			"a producer is not told": func(r record) { r["p is told"].Outcome = Done },
			"a reader is not told":   func(r record) { delete(r, "r is told") },
			"more is lost":           func(r record) { r["loss"].Began = r["lost answer"].At },
			"a row is stored twice":  twice,
			"an id is used again":    func(r record) { r["join b"].Worker = 1 },
			"an epoch is used again": func(r record) { r["grant b"].Fence.Epoch = 1 },
		},
		"commands-keep-lines-whole": {
			"part of a line is stored":     func(r record) { r["stored"].Events = append(r["stored"].Events, Event{0, 2, 99}) },
			"part of a line is passed on":  func(r record) { r["taken"].Events = append(r["taken"].Events, Event{Sum: 99}) },
			"an untaken line is committed": func(r record) { r["taken"].Events = r["taken"].Events[1:] },
			"exit code 0 with work undone": func(r record) { r["exit"].Number = 4 },
			"it never finishes":            func(r record) { delete(r, "exit") },
		},
		"kafka-stores-once": {
			"a record is stored twice":    twice,
			"records change places":       func(r record) { r["stored"].Events = []Event{{0, 0, 13}, {1, 0, 12}, {0, 1, 11}} },
			"a record is lost in silence": func(r record) { r["exit"].Number = 0 },
		},
		"keys-open-no-more": {
			"a revoked key opens a later row":   func(r record) { r["revoked"].Events, r["revoked"].Number = []Event{{0, 0, 11}, {0, 1, 13}}, 0 },
			"a limited one opens another topic": func(r record) { r["limited"].Events, r["limited"].Number = []Event{{1, 0, 12}}, 0 },
			"a key opens nothing":               func(r record) { r["revoked"].Events, r["revoked"].Number = nil, 2 },
			"the copy has no events":            func(r record) { r["limited"].Number = 0 },
		},
		"keys-keep-order": {
			"a child is handled early": func(r record) { r["call a2"].Began = r["call a0"].At },
			"a child is read early":    func(r record) { r["read"].Events = r["read"].Events[:1] },
			"a key is in another lane": func(r record) { r["send 2"].Events[0].Lane = 3 },
		},
		"topics-keep-one-order": {
			"an owner goes back a block": func(r record) { r["date 11"].Appended, r["date 12"].Appended = 2, 1 },
			"the next owner does":        func(r record) { r["date 12"].Appended = 4 },
			"an event is passed":         func(r record) { delete(r, "match 12") },
		},
		"paused-lanes-stand": {
			"one is committed": func(r record) { r["still halted"].Group.Lanes[0].Committed = 1 },
			"one has an owner": func(r record) { r["halt"].Group.Lanes[0].Owner = 1 },
		},
		"results-come-once": {
			"one is doubled":               func(r record) { r["results"].Events = append(r["results"].Events, Event{1, 0, 13}) },
			"one is lost":                  func(r record) { r["results"].Events = r["results"].Events[1:] },
			"two change places":            func(r record) { slices.Reverse(r["results"].Events) },
			"one is of no event":           func(r record) { r["results"].Events = append(r["results"].Events, Event{1, 0, 99}) },
			"a proof names no inputs":      func(r record) { r["trace"].Inputs = nil },
			"a proof names another lane":   func(r record) { r["trace"].Events[0].Sum = 12 },
			"a proof names another worker": func(r record) { r["trace"].Inputs.Worker++ },
		},
		"participants-are-named": {
			"an event names another member": func(r record) { r["read"].Events[0].Sum = 99 },
			"nothing is compressed":         func(r record) { r["size"].Retention.KeptBytes = 3 * plainBytes },
			"a deleted topic takes a send":  func(r record) { r["late send"].Outcome = Done },
			"a renewed proof does not hold": func(r record) { r["proof"].Events = nil },
		},
		"only-the-barred-is-passed": {
			"another event is passed": func(r record) { r["vote"].Events[0].Offset = 1 },
			"too few voted":           func(r record) { r["history"].Rejections[0].Approvers = "a,b,c,d" },
			"it is not listed":        func(r record) { r["history"].Rejections = r["history"].Rejections[1:] },
		},
		"own-groups-stop": {
			"one passes its cut":    func(r record) { r["cut"].Ends[1] = 0 },
			"one stops short of it": func(r record) { r["cut"].Ends[0] = 2 },
			"an idle one goes on":   func(r record) { r["idle"].Outcome = "" },
		},
		"archives-are-whole": {
			"one does not verify":          func(r record) { r["archive"].Outcome = Failed },
			"one lacks its start":          func(r record) { r["archive"].Events = r["archive"].Events[1:] },
			"one lacks its end":            func(r record) { r["archive"].Events = r["archive"].Events[:2] },
			"brokers serve an event twice": twice,
			"a proof has another event":    func(r record) { r["proof"].Events[0].Sum = 12 },
			"a proof has no commit":        func(r record) { r["proof"].Ledger = nil },
		},
		"slow-workers-shed": {
			"a lane stays late": func(r record) { r["flow"].Lanes, r["call a1"].Began = []int{1}, int64(time.Minute) },
		},
		"narrow-links-pass": {
			"a send never ends":      func(r record) { r["answer 2"].Outcome = Unknown },
			"an event never arrives": func(r record) { r["history"].Ledger = r["history"].Ledger[:1] },
		},
	}
	for _, check := range errandChecks {
		broken := func(doctor func(record)) bool {
			s := newErrandStory(check.errand)
			doctor(s.entries)
			return slices.ContainsFunc(s.judge(), func(v Verdict) bool { return v.Check == check.name && len(v.Violations) > 0 })
		}
		if broken(func(record) {}) || !broken(func(r record) { delete(r, "stored") }) || len(doctorings[check.name]) == 0 {
			t.Errorf("%s fails on a sound record, passes one with no end, or has no doctored one", check.name)
		}
		for name, doctor := range doctorings[check.name] {
			if !broken(doctor) {
				t.Errorf("%s passes although: %s", check.name, name)
			}
		}
	}
}

// addCalm adds the entries of the operations that are done in a calm.
func (s *story) addCalm() {
	s.add("pause", Entry{Kind: Paused, Note: "a", Group: &tallylog.GroupInfo{Workers: []tallylog.GroupWorker{{ID: 1, Name: "a"}}, Lanes: []tallylog.GroupLane{{Owner: 1}}}})
	s.add("expectation", Entry{Kind: Expected, Outcome: Done})
	s.add("wait", Entry{Kind: Awaited, Producer: "r"})
	s.entries["wait"].Began = -int64(time.Minute)
	s.add("flow", Entry{Kind: Flowed, Lanes: []int{0}})
	s.entries["flow"].Began = 0
	s.add("weather", Entry{Kind: Weathered, Height: 2, Number: 3})
}
