package config

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Difference is one setting that two configurations do not share. Old is empty if its
// subject is new, and New if its subject is gone.
type Difference = struct {
	Subject string `json:"subject"` // as in "topic payments"
	Setting string `json:"setting"`
	Old     string `json:"old"`
	New     string `json:"new"`
}

// Differences lists all that changes between two valid configurations, but for
// revocations, which no vote decides.
func Differences(old, next *wire.Cluster) []Difference { return DifferencesOfParts(next, old, next) }

// DifferencesOfParts is for two configurations that list only some of their members,
// topics and groups. A whole one, no older than either, supplies the names that they refer to.
func DifferencesOfParts(whole, old, next *wire.Cluster) []Difference {
	before, after := subjects(whole, old), subjects(whole, next)
	if len(old.Roster) == 0 { // an upgrade only writes the founders' down
		delete(after, "roster")
	}
	if identity.RulesOf(old) < identity.FifthRules { // and which topics are private
		for _, settings := range after {
			delete(settings, "private")
		}
	}
	var differences []Difference
	for _, subject := range keysOfBoth(before, after) {
		if before[subject]["deleted"] != "" && after[subject] == nil { // or it would seem to be brought back
			differences = append(differences, Difference{subject, "forgotten", "", "it was deleted, and its room is needed"})
			continue
		}
		for _, setting := range keysOfBoth(before[subject], after[subject]) {
			if was, is := before[subject][setting], after[subject][setting]; was != is {
				differences = append(differences, Difference{subject, setting, was, is})
			}
		}
	}
	return append(differences, topicKeyChanges(old, next)...)
}

// topicKeyChanges lists what a member has published, or lost by a vote.
func topicKeyChanges(old, next *wire.Cluster) (changes []Difference) {
	spell := func(k identity.TopicKey) string {
		if k.Generation == 0 {
			return base64.StdEncoding.EncodeToString(k.Public)
		}
		return fmt.Sprint("generation ", k.Generation)
	}
	for i, after := range next.Members {
		before, seen := &wire.Member{}, map[string]bool{}
		if i < len(old.Members) {
			before = old.Members[i]
		}
		for _, k := range slices.Concat(identity.TopicKeys(after), identity.TopicKeys(before)) {
			was, is := identity.KeyInForce(before, k.Topic), identity.KeyInForce(after, k.Topic)
			if !seen[k.Topic] && !bytes.Equal(was.Public, is.Public) {
				changes = append(changes, Difference{Subject: "member " + after.Name, Setting: "key of " + cmp.Or(k.Topic, "other topics"), Old: spell(was), New: spell(is)})
			}
			seen[k.Topic] = true
		}
	}
	return changes
}

func subjects(whole, c *wire.Cluster) map[string]map[string]string {
	all := map[string]map[string]string{"cluster": fields(SettingsOf(c.Settings))}
	all["cluster"]["rules"] = fmt.Sprint(identity.RulesOf(c))
	if era := c.Settings.GetReopenedIn(); era != 0 {
		all["cluster"]["reopened_in_era"] = fmt.Sprint(era)
	}
	all["roster"] = rosterFields(whole, c.Roster)
	for _, m := range c.Members {
		all["member "+m.Name] = fields(struct {
			Card
			*Allowance
			Banned   bool   `json:"banned"`
			FormerCA Base64 `json:"former_ca,omitempty"`
			Left     bool   `json:"left,omitempty"`
		}{CardOf(m), AllowanceOf(m), m.Banned, m.FormerCa, m.Left})
	}
	for _, t := range c.Topics {
		all["topic "+t.Name] = fields(struct {
			Topic
			FirstLanes uint32 `json:"first_lanes,omitempty"`
		}{TopicOf(whole, t), t.FirstLanes})
		if identity.RulesOf(c) >= identity.FifthRules {
			all["topic "+t.Name]["private"] = fmt.Sprint(t.Private)
		}
		gone, _ := lost.Parse(t.Lost) // the configuration is valid
		all["topic "+t.Name]["lost"] = listLost(gone)
		all["topic "+t.Name]["lost_hashes"] = hashesOfLost(gone)
		all["topic "+t.Name]["dictionary"] = hex.EncodeToString(t.Dictionary)
		if t.Deleted {
			all["topic "+t.Name]["deleted"] = "for good, with all its events"
		}
	}
	for _, g := range c.Groups {
		all["group "+g.Name] = fields(struct {
			Group
			Start  []uint64 `json:"start,omitempty"`
			Paused string   `json:"paused,omitempty"`
		}{GroupOf(whole, g), g.Start, lane.Set(g.Paused).String()})
		bounds := identity.BoundsOf(g)
		if len(bounds.Until) > 0 {
			all["group "+g.Name]["until"] = fmt.Sprint(bounds.Until)
		}
		for _, r := range bounds.Rejections {
			what := fmt.Sprintf("rejects lane %d, offset %d", lane.NumberOf(r.Strand()), r.Offset)
			if topics := lane.TopicsOf(g); topics.Several() {
				what += " of " + TopicNames(whole, topics)[lane.PlaceOf(r.Strand())]
			}
			all["group "+g.Name][what] += r.Reason
		}
	}
	return all
}

func rosterFields(whole *wire.Cluster, encoded []byte) map[string]string {
	var roster wire.Roster
	if len(encoded) == 0 || wire.Decode(encoded, &roster) != nil {
		return nil
	}
	var spelt struct {
		Voters    []string `json:"voters"`
		F         uint32   `json:"f"`
		Candidate string   `json:"candidate,omitempty"`
		Leaving   string   `json:"leaving,omitempty"`
		Draining  string   `json:"draining,omitempty"`
		NextF     uint32   `json:"next_f,omitempty"`
	}
	if spelt.F = roster.Faulty; roster.Pending.GetFaulty() != roster.Faulty {
		spelt.NextF = roster.Pending.GetFaulty()
	}
	const empty = "(empty)"
	if roster.Draining {
		spelt.Draining = empty
	}
	for seat, s := range roster.Seats {
		name := empty
		if s.Member != nil {
			name = whole.Members[*s.Member].Name
		}
		switch {
		case !s.Closed:
			spelt.Voters = append(spelt.Voters, name)
		case s.Member != nil && roster.Draining:
			spelt.Draining = name
		case s.Member != nil:
			spelt.Candidate = name
		}
		if change := roster.Pending; change != nil && change.Closes != nil && int(*change.Closes) == seat {
			spelt.Leaving = name
		}
	}
	return fields(spelt)
}

// fields goes by way of JSON, so that a setting added to a struct cannot be left out.
func fields(v any) map[string]string {
	var raw map[string]json.RawMessage
	text, err := json.Marshal(v)
	if err == nil {
		err = json.Unmarshal(text, &raw)
	}
	if err != nil {
		panic(fmt.Sprintf("config: %T is no JSON object: %v", v, err))
	}
	values := make(map[string]string)
	for name, value := range raw {
		// No valid setting holds a quote of its own.
		values[name] = strings.ReplaceAll(string(value), `"`, "")
		if age, err := ParseDuration(values[name]); err == nil && strings.HasSuffix(name, "_age") {
			values[name] = Duration{age}.String()
		}
	}
	delete(values, "name")
	return values
}

func keysOfBoth[V any](a, b map[string]V) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b)))))
}

// DescribeLost puts a set in words, with only its first few ranges.
func DescribeLost(c *wire.Cluster, s lost.Set) string {
	const shown = 4
	var parts []string
	for _, t := range c.Topics {
		part := s.Of(wire.TopicID(t.Id))
		if part.Len() == 0 {
			continue
		}
		details := listLost(part.First(shown))
		if part.Len() > shown {
			details += fmt.Sprintf(", and %d more", part.Len()-shown)
		}
		noun := "events"
		if part.Events() == 1 {
			noun = "event"
		}
		parts = append(parts, fmt.Sprintf("%d %s of topic %s (%s)", part.Events(), noun, t.Name, details))
	}
	if chapters := s.Of(lost.Chapters); chapters.Len() > 0 {
		parts = append(parts, listLost(chapters.First(shown)))
	}
	return strings.Join(parts, " and ")
}

// hashesOfLost sums up the hashes by which a set proves what is kept beside it.
func hashesOfLost(s lost.Set) string {
	if s.Len() == 0 {
		return ""
	}
	return fmt.Sprintf("%x", sha256.Sum256(s.Encode()))
}

// listLost names every entry of one topic's set.
func listLost(s lost.Set) string {
	var entries []string
	for _, r := range s.Ranges {
		if r.To-r.From == 1 {
			entries = append(entries, fmt.Sprintf("lane %d offset %d", r.Lane.Number, r.From))
		} else {
			entries = append(entries, fmt.Sprintf("lane %d offsets %d to %d", r.Lane.Number, r.From, r.To-1))
		}
	}
	for _, st := range s.Steps {
		what := "ledger"
		if st.Topic == lost.Chapters {
			what = "index"
		}
		entries = append(entries, fmt.Sprintf("the %s of blocks %d to %d", what, st.After+1, st.Height))
	}
	return strings.Join(entries, ", ")
}
