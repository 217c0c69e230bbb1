// Command tallylog runs Tallylog's servers, and is its command-line client.
package main

import (
	"os"

	"github.com/tallyway/tallylog/internal/cli"
)

func main() { os.Exit(cli.Main()) }
