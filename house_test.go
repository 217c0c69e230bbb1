package tallylog_test

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	module   = "github.com/tallyway/tallylog"
	internal = module + "/internal/"
	// public stands for this package among the layers, which are the folders under internal.
	public = "public"
)

// below lists the layers that each may import, beside itself.
var below = map[string][]string{
	"format":   {},
	"host":     {"format"},
	"core":     {"format"},
	"config":   {"format", "core"},
	"protocol": {"format", "host", "core"},
	"client":   {"format", "host", "core", "protocol"},
	"relay":    {"format", "host", "core", "protocol", "client"},
	"storage":  {"format", "host", "core"},
	"archive":  {"format", "host", "core", "protocol", "client", "storage"},
	"broker":   {"format", "host", "core", "protocol", "client", "relay", "storage"},
	"server":   {"format", "host", "core", "config", "protocol", "client", "relay", "storage", "broker", "archive", "sdk"},
	"sdk":      {"format", "host", "core", "config", "protocol", "client"},
	public:     {"format", "host", "core", "config", "protocol", "client", "sdk", "archive"},
	"kafka":    {"format", "host", "core", "config", "protocol", "client", "sdk", public},
	"tool":     {"format", "host", "core", "config", "protocol", "client", "storage", "broker", "server", "sdk", public, "kafka", "archive"},
}

type goPackage struct {
	ImportPath, Dir        string
	GoFiles, Imports, Deps []string
}

func layerOf(path string) string {
	if path == module {
		return public
	}
	within, ok := strings.CutPrefix(path, internal)
	if layer, _, _ := strings.Cut(within, "/"); ok {
		return layer
	}
	return ""
}

// shipped returns the packages of this module that users' programs or the tallylog command link.
func shipped(t *testing.T) (all []goPackage) {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-json=ImportPath,Dir,GoFiles,Imports,Deps", ".", "./tallytest", "./cmd/tallylog").Output()
	for decoder := json.NewDecoder(bytes.NewReader(out)); err == nil && decoder.More(); {
		var p goPackage
		if err = decoder.Decode(&p); strings.HasPrefix(p.ImportPath, module) {
			all = append(all, p)
		}
	}
	if err != nil || len(all) == 0 {
		t.Fatalf("go list: %v", err)
	}
	return all
}

func TestNothingThatShipsLinksTheLab(t *testing.T) {
	forTests := []string{internal + "lab", internal + "apitest", "nats-io", "IBM/sarama", "segmentio/kafka-go"}
	for _, p := range shipped(t) {
		for _, dependency := range p.Imports {
			if slices.ContainsFunc(forTests, func(name string) bool { return strings.Contains(dependency, name) }) {
				t.Errorf("%s links %s", p.ImportPath, dependency)
			}
		}
	}
}

func TestNoLayerImportsOneAboveIt(t *testing.T) {
	for _, p := range shipped(t) {
		layer := layerOf(p.ImportPath)
		allowed, known := below[layer]
		if layer != "" && !known {
			t.Errorf("%s is in no layer", p.ImportPath)
		}
		for _, imported := range p.Imports {
			if other := layerOf(imported); known && other != "" && other != layer && !slices.Contains(allowed, other) {
				t.Errorf("%s imports %s", p.ImportPath, imported)
			}
		}
	}
}

func TestVoterAndStoreShareOnlyWhatLiesBetweenThem(t *testing.T) {
	within := func(path, folder string) bool { return strings.HasPrefix(path+"/", internal+"broker/"+folder+"/") }
	for _, p := range shipped(t) {
		for _, folder := range []string{"voter", "store"} {
			// Only package broker, which starts both, may reach into either from outside.
			if !strings.HasPrefix(p.ImportPath, internal+"broker/") || within(p.ImportPath, folder) {
				continue
			}
			for _, imported := range p.Imports {
				if within(imported, folder) {
					t.Errorf("%s imports %s", p.ImportPath, imported)
				}
			}
		}
	}
}

// Brokers take no work under the first three versions of the rules, so nothing else needs to tell them apart.
func TestOnlyCoreFormatAndStoredProofsNameRetiredRules(t *testing.T) {
	retired := regexp.MustCompile(`identity\.(First|Second|Third)Rules\b|\bRules(\(\))? [<>=!]=? [1-3]\b`)
	for _, p := range shipped(t) {
		if layer := layerOf(p.ImportPath); layer == "core" || layer == "format" || p.ImportPath == internal+"protocol/dispute" {
			continue
		}
		for _, name := range p.GoFiles {
			source, err := os.ReadFile(filepath.Join(p.Dir, name))
			if named := retired.Find(source); err != nil || named != nil {
				t.Errorf("%s in %s names %s (%v)", name, p.ImportPath, named, err)
			}
		}
	}
}

// clockCalls are the functions of package time that read the machine's clock or wait for it.
var clockCalls = []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}

// The simulator can replay only code that reaches the machine through the host layer, and
// brokers agree only if their cores do not reach it at all.
func TestSimulatedCodeDoesNotReachTheMachine(t *testing.T) {
	for _, p := range shipped(t) {
		layer := layerOf(p.ImportPath)
		if p.ImportPath == internal+"kafka/groups" {
			layer = "core"
		}
		if !slices.Contains([]string{"core", "protocol", "client", "relay", "storage", "broker"}, layer) {
			continue
		}
		banned := []string{"os", "net", "context"}
		// A segment's tag must be a secret, and no decision depends on its value.
		if !strings.HasSuffix(p.ImportPath, "/segment") {
			banned = append(banned, "crypto/rand")
		}
		if layer == "core" {
			banned = append(banned, "math/rand", "math/rand/v2", "runtime", "log", "log/slog")
		}
		for _, imported := range p.Imports {
			if slices.Contains(banned, imported) {
				t.Errorf("%s imports %s", p.ImportPath, imported)
			}
		}
		for _, name := range p.GoFiles {
			checkPure(t, filepath.Join(p.Dir, name), layer == "core")
		}
	}
}

func checkPure(t *testing.T, path string, core bool) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, path, nil, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.GoStmt:
			t.Errorf("%s starts a goroutine", positions.Position(node.Pos()))
		case *ast.ChanType:
			if core {
				t.Errorf("%s has a channel", positions.Position(node.Pos()))
			}
		case *ast.SelectorExpr:
			if from, ok := node.X.(*ast.Ident); ok && from.Name == "time" && slices.Contains(clockCalls, node.Sel.Name) {
				t.Errorf("%s calls time.%s", positions.Position(node.Pos()), node.Sel.Name)
			}
		}
	}
}

const maxMethods = 80

// oversized has the types that already had more. A count may only fall: move state out with its methods instead of raising one.
var oversized = map[string]int{
	"broker/voter/order.Order": 246,
	"client.Client":            92,
	"client/fetch.Fetcher":     88,
	"core/control.State":       167,
	"core/group.group":         113,
	"format/identity.Cluster":  137,
	"storage/datadir.Dir":      117,
	"tallylog.Client":          87,
	"tool/cli.app":             152,
}

func TestNoTypeHasTooManyMethods(t *testing.T) {
	methods := map[string]int{}
	for _, p := range shipped(t) {
		for _, name := range p.GoFiles {
			file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(p.Dir, name), nil, parser.ParseComments|parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			for _, declaration := range file.Decls {
				if f, ok := declaration.(*ast.FuncDecl); ok && f.Recv != nil && !ast.IsGenerated(file) {
					receiver, _, _ := strings.Cut(strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*"), "[")
					methods[strings.TrimPrefix(strings.Replace(p.ImportPath, internal, "", 1), "github.com/tallyway/")+"."+receiver]++
				}
			}
		}
	}
	for name, count := range methods {
		if most := max(oversized[name], maxMethods); count > most {
			t.Errorf("%s has %d methods, and may have %d", name, count, most)
		}
	}
	for name := range oversized {
		if methods[name] <= maxMethods {
			t.Errorf("%s has only %d methods, so take it off the list", name, methods[name])
		}
	}
}
