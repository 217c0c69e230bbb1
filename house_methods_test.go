package tallylog_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"
)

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
