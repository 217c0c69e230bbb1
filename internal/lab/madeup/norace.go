//go:build !race

package madeup

import "testing"

func ranApart(*testing.T) bool { return false }
