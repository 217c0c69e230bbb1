package costly_test

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/costly"
)

var repository = os.DirFS("../../..")

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// alternatives lists the fields of the messages' oneofs.
func alternatives(messages ...proto.Message) (names []string) {
	for _, m := range messages {
		fields := m.ProtoReflect().Descriptor().Fields()
		for i := range fields.Len() {
			if field := fields.Get(i); field.ContainingOneof() != nil {
				names = append(names, string(field.Name()))
			}
		}
	}
	return names
}

func values(enum protoreflect.Enum) (names []string) {
	for i := range enum.Descriptor().Values().Len() {
		names = append(names, string(enum.Descriptor().Values().Get(i).Name()))
	}
	return names
}

func operations() []string {
	return slices.DeleteFunc(alternatives(&wire.Request{}, &wire.GroupRequest{}), func(name string) bool { return name == "group" })
}

func channels(t *testing.T) (names []string) {
	var files []string
	err := fs.WalkDir(repository, "internal", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".go") {
			files = append(files, path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	declaration := regexp.MustCompile(`(?:Name: +(?:fmt\.Sprintf\()?|[cC]hannel\()"tallylog/([\w-]+)/`)
	for _, file := range files {
		for _, match := range declaration.FindAllStringSubmatch(read(t, file), -1) {
			names = append(names, match[1])
		}
	}
	if !slices.Contains(names, "order") {
		t.Fatalf("the only channels found are %v", names)
	}
	return names
}

func TestAllThatCanBeSentHasAStatedCost(t *testing.T) {
	page := read(t, "docs/costs.md")
	for _, name := range slices.Concat(channels(t), operations(), values(wire.RepairAsk_OFFER), values(wire.Vote_WRITE),
		alternatives(&wire.FrontCall{}, &wire.OrderFrame{}, &wire.Query{})) {
		if !strings.Contains(page, "`"+name+"`") {
			t.Errorf("docs/costs.md does not say what `%s` costs, or what bounds it for each member", name)
		}
	}
	for _, match := range regexp.MustCompile("`([\\w/]+/\\w+\\.go)`").FindAllStringSubmatch(page, -1) {
		read(t, "internal/"+match[1])
	}
}

func TestEveryOperationHasADearestRequest(t *testing.T) {
	for _, op := range operations() {
		if new(costly.Author).Requests()[op] == nil {
			t.Errorf("Author.Requests has none for %s", op)
		}
	}
}
