// Command tallylog runs Tallylog's servers, and is its command-line client.
package main

import (
	"os"

	"github.com/tallyway/tallylog/internal/host/gc"
	"github.com/tallyway/tallylog/internal/tool/cli"
)

func main() {
	gc.Floor()
	os.Exit(cli.Main())
}
