package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyway/tallylog/internal/tool/devnet/devnettest"
)

// fence matches the blocks of a page that are run, and those that show what the one
// before prints. In those, "..." stands for any text on a line.
var fence = regexp.MustCompile("(?ms)^```(sh|output)\n(.*?)^```$")

const blockEnd = "--- end of block ---"

// TestDocs runs each page as one shell session, on free ports and in a scratch folder.
func TestDocs(t *testing.T) {
	for page, needsCluster := range map[string]bool{"getting-started.md": false, "setup.md": false, "commands.md": true, "disputes.md": true, "groups.md": true, "keys.md": true, "members.md": true, "private-topics.md": true, "monitoring.md": true, "operations.md": true, "stores.md": true} {
		t.Run(page, func(t *testing.T) {
			t.Parallel()
			commands, outputs := blocksOf(t, page)
			if needsCluster {
				first, _ := blocksOf(t, "getting-started.md")
				commands, outputs = append(first[:1], commands...), append([]string{""}, outputs...)
			}
			printed := strings.Split(runSession(t, commands), blockEnd+"\n")
			for i, want := range outputs {
				pattern := strings.ReplaceAll(regexp.QuoteMeta(want), `\.\.\.`, ".*")
				if want != "" && !regexp.MustCompile(`\A`+pattern+`\z`).MatchString(printed[i]) {
					t.Errorf("%s\nprinted\n%s\nbut the page shows\n%s", commands[i], printed[i], want)
				}
			}
		})
	}
}

var (
	link    = regexp.MustCompile(`\]\(([^)#]*)#?([^)]*)\)`)
	heading = regexp.MustCompile(`(?m)^#+ (.*)$`)
	unslug  = regexp.MustCompile(`[^\w -]`)
)

func TestTheManualsLinksLeadSomewhere(t *testing.T) {
	pages, _ := filepath.Glob("../../docs/*.md")
	for _, page := range append(pages, "../../README.md", "../../CHANGELOG.md", "../../SECURITY.md") {
		text, err := os.ReadFile(page)
		if err != nil {
			t.Fatal(err)
		}
		for _, to := range link.FindAllStringSubmatch(string(text), -1) {
			if strings.Contains(to[1], "://") {
				continue
			}
			target := filepath.Join(filepath.Dir(page), cmp.Or(to[1], filepath.Base(page)))
			if _, err := os.Stat(target); err != nil || to[2] != "" && !hasAnchor(target, to[2]) {
				t.Errorf("%s has a broken link to %s#%s", page, to[1], to[2])
			}
		}
	}
}

func hasAnchor(page, anchor string) bool {
	text, _ := os.ReadFile(page)
	return slices.ContainsFunc(heading.FindAllStringSubmatch(string(text), -1), func(h []string) bool {
		return strings.ReplaceAll(unslug.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-") == anchor
	})
}

func blocksOf(t *testing.T, page string) (commands, outputs []string) {
	text, err := os.ReadFile(filepath.Join("..", "..", "docs", page))
	if err != nil {
		t.Fatal(err)
	}
	for _, block := range fence.FindAllStringSubmatch(string(text), -1) {
		if block[1] == "sh" {
			commands, outputs = append(commands, block[2]), append(outputs, "")
		} else {
			outputs[len(outputs)-1] = block[2]
		}
	}
	if len(commands) == 0 {
		t.Fatalf("%s has no commands", page)
	}
	return commands, outputs
}

// healthQuestion matches the commands that change nothing, and list the cluster's problems.
var healthQuestion = regexp.MustCompile(`(?m)^tallylog (status --check|\w+ safe-to-stop [^|\n]*)$`)

// untilNoProblem asks again while one is listed, since a busy machine can make a link late for a moment.
const untilNoProblem = `while $0 > answer; code=$$?; grep -A9 ^PROBLEM answer >&2; do sleep 0.2; done; cat answer; test $$code = 0`

func runSession(t *testing.T, commands []string) string {
	script := "trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT\n"
	for _, command := range commands {
		script += fmt.Sprintf("%secho '%s'\n", healthQuestion.ReplaceAllString(command, untilNoProblem), blockEnd)
	}
	script = strings.NewReplacer("7400", strconv.Itoa(devnettest.Ports(t)), "/tmp/", "./").Replace(script)

	ctx, cancel := context.WithTimeout(t.Context(), 4*patience)
	defer cancel()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, "bash", "-e", "-c", script)
	cmd.Dir, cmd.Stderr, cmd.Env = t.TempDir(), &stderr, append(os.Environ(), "GORACE="+raceOptions)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	stdout, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v after printing\n%s\n%s", err, stdout, &stderr)
	}
	return string(stdout)
}
