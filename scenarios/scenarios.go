// Package scenarios holds the lab's scenario files, and builds the demo's into the program.
package scenarios

import _ "embed"

// Demo is the text of demo.toml.
//
//go:embed demo.toml
var Demo []byte
