package recorded_test

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// It lets unreleased rules change (gain not measured), and is off since it accepts any execution. Turn it
// on after an intended change to those rules. See journal/decisions/switches.md.
var record = flag.Bool("record", false, "record the newest rules anew, which is right only until they are released")

const advice = "If these rules are released, raise identity.NewestRules and make the change only under the new ones. If not, run this test with -record."

// recordedAs returns the path of a file about the newest rules, which -record first writes.
func recordedAs(t *testing.T, suffix string, contents func() []byte) string {
	path := fmt.Sprintf("testdata/rules-%d%s", identity.NewestRules, suffix)
	if *record {
		if err := os.WriteFile(path, contents(), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return path
}

// file returns the script's chain, with the hashes that this build gives it.
func (s *script) file() []byte {
	r := newReplica(s.chain.Genesis, false)
	for i, step := range s.chain.Steps {
		s.chain.Steps[i].Hashes = r.run(step)
	}
	var packed bytes.Buffer
	zipper := must(gzip.NewWriterLevel(&packed, gzip.BestCompression))
	return must(&packed, errors.Join(gob.NewEncoder(zipper).Encode(s.chain), zipper.Close())).Bytes()
}

func TestTheNewestRulesExecuteAsTheyWereRecorded(t *testing.T) {
	replay(t, recordedAs(t, ".gob.gz", func() []byte {
		s := newScript()
		s.play()
		return s.file()
	}), advice)
}

// The rules change while lanes are stalled and being handed over, and history is held back.
func TestAnUpgradeExecutesAsItWasRecorded(t *testing.T) {
	replay(t, recordedAs(t, "-upgrade.gob.gz", func() []byte {
		s := newScript(func(c *wire.Cluster) { c.Rules = uint32(identity.NewestRules - 1) })
		s.streams()
		s.producers()
		s.groups()
		s.retention()
		if s.State.Cluster().Rules() != identity.NewestRules {
			t.Fatal("the script did not upgrade")
		}
		return s.file()
	}), advice)
}

// A build refuses a field that it does not know, so a later one must refuse it too for as
// long as the same rules are in force. No recorded block could show that it does not.
func TestTheMessagesOfTheNewestRulesHaveTheFieldsThatWereRecorded(t *testing.T) {
	fields := map[string]bool{}
	for _, m := range []proto.Message{
		&wire.Block{}, &wire.Report{}, &wire.Request{}, &wire.Voucher{},
		&wire.Root{}, &wire.Result{}, &wire.BatchResult{}, &wire.StateSnapshot{}, &wire.ChapterSummary{}, &wire.GroupRecord{},
	} {
		listFields(m.ProtoReflect().Descriptor(), fields)
	}
	now := slices.Sorted(maps.Keys(fields))
	path := recordedAs(t, "-fields.txt", func() []byte { return []byte(strings.Join(now, "")) })
	for field := range strings.Lines(string(must(os.ReadFile(path)))) {
		fields[field] = !fields[field]
	}
	for field, differs := range fields {
		if differs {
			t.Errorf("this field is new or gone: %s%s", field, advice)
		}
	}
}

func listFields(message protoreflect.MessageDescriptor, into map[string]bool) {
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		line := fmt.Sprintln(message.Name(), field.Number(), field.Cardinality(), field.Kind())
		if !into[line] && field.Message() != nil {
			into[line] = true
			listFields(field.Message(), into)
		}
		into[line] = true
	}
}
