package main

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/rogpeppe/go-internal/testscript"
)

var (
	tracedCall = regexp.MustCompile(`(?m)^\d+ +(\w+)\((.*)\) += `)
	// A descriptor is shown with its path, and may be followed by a name that is relative to it.
	tracedPath = regexp.MustCompile(`<(/[^>]*)>(?:, "([^"]*)")?`)
)

// durably COMMAND...
//
// runs a command under strace. It fails if a power loss could undo any of its writes once it has ended,
// or could leave a file with neither its old contents nor its new ones.
func durably(ts *testscript.TestScript, _ bool, args []string) {
	const calls = "trace=/^(openat|mkdirat|renameat2?|linkat|write|pwrite64|copy_file_range|fsync|fdatasync)$"
	// A signal's line would cut in two that of a call in another thread.
	ts.Check(ts.Exec("strace", append([]string{"-fyzqq", "-s0", "-e", "signal=none", "-e", calls, "-o", "trace"}, args...)...))
	unsynced, unnamed := map[string]bool{}, map[string]bool{}
	for _, call := range tracedCall.FindAllStringSubmatch(ts.ReadFile("trace"), -1) {
		var paths []string
		for _, p := range tracedPath.FindAllStringSubmatch(call[2], -1) {
			if filepath.IsAbs(p[2]) {
				p[1] = ""
			}
			paths = append(paths, filepath.Join(p[1], p[2]))
		}
		if len(paths) == 0 {
			continue
		}
		switch first, last := paths[0], paths[len(paths)-1]; call[1] {
		case "write", "pwrite64", "copy_file_range":
			unsynced[last] = true
		case "fsync", "fdatasync":
			delete(unsynced, last)
			maps.DeleteFunc(unnamed, func(path string, _ bool) bool { return filepath.Dir(path) == last })
		case "openat":
			if strings.Contains(call[2], "O_TRUNC") {
				ts.Fatalf("%s is written in place", last)
			} else if strings.Contains(call[2], "O_CREAT") {
				unnamed[last] = true
			}
		default:
			if unnamed[last] = true; unsynced[first] {
				ts.Fatalf("%s got its name before it was synced", last)
			}
		}
	}
	maps.Copy(unsynced, unnamed)
	left := slices.DeleteFunc(slices.Sorted(maps.Keys(unsynced)), func(path string) bool {
		_, err := os.Stat(path)
		return err != nil || !strings.HasPrefix(path, ts.MkAbs("."))
	})
	if len(left) > 0 {
		ts.Fatalf("these are not synced: %v", left)
	}
}
