package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

// The simulator can play about a 64th of the bytes of a run at full size. The product's constants that count bytes would
// hide all trouble at that load, so some benchmarks run in a build that has them scaled as the load is: by a 64th
// for a member, a 32nd for a store or a relay, and an eighth for a worker or a lane.
var scales = map[string]map[string]string{
	"protocol/credit":     {"MinWindow": "/ 64", "MinGrant": "/ 32", "LeastBundle": "/ 32"},
	"protocol/delivery":   {"FrameCost": "/ 8", "FrameWeight": "/ 8", "MinPortion": "/ 2"},
	"relay":               {"maxWaiting": "/ 32"},
	"client/producer":     {"fullBytes": "/ 16"},
	"client/fetch":        {"maxBase": "/ 8", "narrowBase": "/ 8"},
	"broker/store":        {"deepQueue": "/ 32"},
	"broker/store/home":   {"maxGathering": "/ 32"},
	"broker/voter/homes":  {"idleLoad": "/ 32", "leastExcess": "/ 32"},
	"broker/voter/sweep":  {"maxWindow": "/ 32", "leastRate": "/ 64"},
	"broker/voter/intake": {"maxAhead": "/ 16", "idleLoad": "/ 32", "idleEmbeddedLoad": "/ 32"},
	"broker/feed": {
		"DefaultSendBytes": "/ 32", "minSpare": "/ 32", "minPaid": "/ 32", "frameCharge": "/ 32", "sendBurst": "/ 16",
		"maxEarned": "/ 8", "deepQueue": "/ 8", "readBytes": "/ 8",
	},
	"broker/voter/order/pace": {"MinGap": "* 3"}, // fewer blocks take less real time
	"lab/simhost":             {"segmentBytes": "/ 4"},
}

var isScaled = flag.Bool("scaled", false, "this is the build that a scaled benchmark has made of itself")

// benchmarkScaled logs the figures of a case in the scaled build, for one seed an iteration.
func benchmarkScaled(b *testing.B, o overload) {
	if *isScaled {
		for seed := uint64(1); b.Loop(); seed++ {
			o.measure(b, seed)
		}
		return
	}
	cmd := exec.CommandContext(b.Context(), "go", "test", "-overlay", scaledOverlay(b), "-run", "^$", "-bench", "^"+b.Name()+"$",
		"-benchtime", flag.Lookup("test.benchtime").Value.String(), "-timeout", "0", "-v", ".", "-scaled")
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	if err := cmd.Run(); err != nil {
		b.Fatal(err)
	}
	b.SkipNow() // it has no figures of its own
}

// scaledOverlay returns a file for the go command's -overlay.
func scaledOverlay(b *testing.B) string {
	folder, replace := b.TempDir(), map[string]string{}
	write := func(name string, content []byte) string {
		if err := os.WriteFile(filepath.Join(folder, name), content, 0o600); err != nil {
			b.Fatal(err)
		}
		return filepath.Join(folder, name)
	}
	internal, err := filepath.Abs("../..")
	if err != nil {
		b.Fatal(err)
	}
	for pkg, constants := range scales {
		left := maps.Clone(constants)
		paths, _ := filepath.Glob(filepath.Join(internal, pkg, "*.go")) // the pattern is sound
		for _, path := range paths {
			if source := scale(b, path, left); source != nil {
				replace[path] = write(fmt.Sprint(len(replace), ".go"), source)
			}
		}
		if len(left) > 0 {
			b.Fatalf("%s has none of the constants %v, so bring the scales up to date", pkg, left)
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		b.Fatal(err)
	}
	return write("overlay.json", overlay)
}

// scale returns a file's source with those constants scaled, or nil if it has none of them. It deletes the ones that it finds.
func scale(b *testing.B, path string, constants map[string]string) (scaled []byte) {
	source, err := os.ReadFile(path)
	if err != nil {
		b.Fatal(err)
	}
	file, err := parser.ParseFile(token.NewFileSet(), path, source, 0)
	if err != nil {
		b.Fatal(err)
	}
	done := 0
	for _, decl := range file.Decls {
		if group, ok := decl.(*ast.GenDecl); ok && group.Tok == token.CONST {
			for _, spec := range group.Specs {
				spec := spec.(*ast.ValueSpec)
				for i, name := range spec.Names {
					if by, wanted := constants[name.Name]; wanted {
						from, to := int(spec.Values[i].Pos()-file.FileStart), int(spec.Values[i].End()-file.FileStart)
						scaled, done = fmt.Appendf(scaled, "%s(%s) %s", source[done:from], source[from:to], by), to
						delete(constants, name.Name)
					}
				}
			}
		}
	}
	if scaled == nil {
		return nil
	}
	return slices.Concat(scaled, source[done:])
}
