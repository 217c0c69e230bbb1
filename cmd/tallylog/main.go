// Command tallylog runs Tallylog's servers, and is its command-line client.
package main

import (
	"os"

	"github.com/tallyway/tallylog/internal/cli"
	"github.com/tallyway/tallylog/internal/heap"
)

func main() {
	heap.Floor()
	os.Exit(cli.Main())
}
