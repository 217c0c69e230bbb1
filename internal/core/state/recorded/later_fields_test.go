package recorded_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The released build refuses a request with a field that it lacks, even an empty one. If this
// build took it under the same rules, one request would give a half-upgraded cluster two roots.
func TestARequestNeedsLaterRulesForJustTheFieldsThatEarlierOnesLack(t *testing.T) {
	for rules := identity.SecondRules; rules < identity.NewestRules; rules++ {
		t.Run(fmt.Sprint(rules), func(t *testing.T) { tryEachField(t, rules) })
	}
}

func tryEachField(t *testing.T, rules identity.Rules) {
	released := slices.Collect(strings.Lines(string(must(os.ReadFile(fmt.Sprintf("testdata/rules-%d-fields.txt", rules))))))
	keys := identitytest.New(4, 1)
	author := keys.Credential(0, identity.Admin)
	var try func(message protoreflect.MessageDescriptor, within func([]byte) []byte)
	try = func(message protoreflect.MessageDescriptor, within func([]byte) []byte) {
		for i := range message.Fields().Len() {
			field := message.Fields().Get(i)
			holding := func(contents []byte) []byte {
				return within(protowire.AppendBytes(protowire.AppendTag(nil, field.Number(), protowire.BytesType), contents))
			}
			encoded := holding(nil)
			if wire.Dropped(encoded, &wire.Request{}) {
				encoded = within(append(protowire.AppendTag(nil, field.Number(), protowire.VarintType), 0))
			}
			signed := &wire.SignedRequest{Body: encoded, Certificate: author.Certificate}
			id := identity.IDOf(signed)
			signed.Signature = must(keys.Cluster.Sign(author.Signer, "tallylog/request/1", id[:]))
			later := !slices.Contains(released, fmt.Sprintln(message.Name(), field.Number(), field.Cardinality(), field.Kind()))
			if r := must(keys.Cluster.OpenRequest(signed)); r.Unknown || (r.Needs > rules) != later {
				t.Errorf("with %s, unknown is %t, and it needs version %d of the rules", field.FullName(), r.Unknown, r.Needs)
			}
			// That build reads nothing of such a field, so no contents may make a block invalid for this one.
			if err := wire.Decode(holding([]byte{0x80}), &wire.Request{}); later && err != nil {
				t.Errorf("with torn contents in %s: %v", field.FullName(), err)
			}
			if field.Message() != nil && !later {
				try(field.Message(), holding)
			}
		}
	}
	try((&wire.Request{}).ProtoReflect().Descriptor(), func(b []byte) []byte { return b })
}
