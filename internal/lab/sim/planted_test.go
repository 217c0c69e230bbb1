package sim_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/tallyway/tallylog/internal/lab/sim"
)

// It shows that seeds catch real bugs (gain not measured), and is off since each bug needs its own build
// and many seeds. Turn it on before a release. See "Running every planted bug" in journal/decisions/simulator.md.
var planted = flag.Int("planted", 0, "build each planted bug, and require one of so many seeds to catch it")

type edit struct{ File, Sound, Broken string }

type bug struct {
	Name string
	edit
	// Also takes out the guards that would mask it.
	Also []edit
	// Needs matches the plans of the seeds that can catch it, so that no time goes on the others.
	Needs string
	// Test, of Package, is a simulation that is aimed at a bug which no seed has caught.
	Package, Test string
}

// plant writes the overlay that swaps the bug into a build.
func (b bug) plant(t *testing.T) (overlay string) {
	dir, replaced := t.TempDir(), map[string]string{}
	for i, e := range append([]edit{b.edit}, b.Also...) {
		path, err := filepath.Abs(filepath.Join("../..", e.File))
		source, readErr := os.ReadFile(cmp.Or(replaced[path], path))
		if err := errors.Join(err, readErr); err != nil {
			t.Fatal(err)
		}
		if n := strings.Count(string(source), e.Sound); n != 1 {
			t.Fatalf("%s has %q %d times: bring testdata/planted up to date", e.File, e.Sound, n)
		}
		replaced[path] = filepath.Join(dir, fmt.Sprint("broken-", i, ".go"))
		if err := os.WriteFile(replaced[path], []byte(strings.Replace(string(source), e.Sound, e.Broken, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	overlay = filepath.Join(dir, "overlay.json")
	replacements, err := json.Marshal(map[string]map[string]string{"Replace": replaced})
	if err := errors.Join(err, os.WriteFile(overlay, replacements, 0o600)); err != nil {
		t.Fatal(err)
	}
	return overlay
}

func plantedBugs(t *testing.T) (bugs []bug) {
	files, err := filepath.Glob("testdata/planted/*.toml")
	if err != nil || len(files) == 0 {
		t.Fatalf("no lists of bugs: %v", err)
	}
	for _, file := range files {
		var list struct{ Bug []bug }
		text, err := os.ReadFile(file)
		if err := errors.Join(err, toml.Unmarshal(text, &list)); err != nil {
			t.Fatal(file, err)
		}
		bugs = append(bugs, list.Bug...)
	}
	return bugs
}

// Without -planted, this checks only that each bug still fits the code.
func TestPlantedBugs(t *testing.T) {
	for _, b := range plantedBugs(t) {
		t.Run(b.Name, func(t *testing.T) {
			if overlay := b.plant(t); *planted > 0 && b.Test != "" {
				requireFails(t, overlay, b)
			} else if *planted > 0 {
				requireCaught(t, overlay, b.Needs)
			}
		})
	}
}

func requireCaught(t *testing.T, overlay, needs string) {
	out, _ := exec.CommandContext(t.Context(), "go", "run", "-overlay", overlay, "../../../cmd/tallylab",
		"sim", "--fail-fast", "--only", needs, "--seeds", fmt.Sprint(*planted)).CombinedOutput() // it fails when all is well
	_, report, _ := strings.Cut("\n"+string(out), "\nseed ")
	var seed uint64
	if _, err := fmt.Sscanf(report, "%d:", &seed); err != nil {
		t.Fatalf("the bug was not caught:\n%s", out)
	}
	if result := sim.Run(seed, nil); len(result.Violations) > 0 {
		t.Fatalf("the seed fails without the bug too: %v", result)
	}
	t.Logf("seed %d:%.150s", seed, strings.Split(report, "\n")[1])
}

func requireFails(t *testing.T, overlay string, b bug) {
	out, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-run", "^"+b.Test+"$", "../../"+b.Package).CombinedOutput() // it fails when all is well
	if !strings.Contains(string(out), "--- FAIL: "+b.Test) {
		t.Fatalf("the bug was not caught:\n%s", out)
	}
}
