package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func walk(cmd *cobra.Command, visit func(*cobra.Command)) {
	visit(cmd)
	for _, child := range cmd.Commands() {
		walk(child, visit)
	}
}

// exampleCall finds the arguments of each call in an example, up to any shell syntax.
var exampleCall = regexp.MustCompile(`tallylog ([^|<>&#\n]*)`)

func TestEveryCommandHasExamplesThatItAccepts(t *testing.T) {
	walk((&app{}).root(), func(cmd *cobra.Command) {
		if cmd.Example == "" && !cmd.HasSubCommands() {
			t.Errorf("%s has no example", cmd.CommandPath())
		}
		for _, call := range exampleCall.FindAllStringSubmatch(cmd.Example, -1) {
			root := (&app{}).root()
			walk(root, func(cmd *cobra.Command) {
				if cmd.Example != "" {
					cmd.RunE = func(*cobra.Command, []string) error { return nil }
				}
			})
			root.SetArgs(strings.Fields(call[1]))
			if err := root.Execute(); err != nil {
				t.Errorf("%s: %v", call[0], err)
			}
		}
	})
}

func TestEveryCommandIsInTheDocs(t *testing.T) {
	page, err := os.ReadFile(filepath.Join("..", "..", "..", "docs", "commands.md"))
	if err != nil {
		t.Fatal(err)
	}
	walk((&app{}).root(), func(cmd *cobra.Command) {
		if !strings.Contains(string(page), "`"+cmd.CommandPath()) {
			t.Errorf("docs/commands.md does not list `%s`", cmd.CommandPath())
		}
	})
}
