// Package pemtext mends PEM files that people have joined, whose blocks pem.Decode would pass over in silence.
package pemtext

import (
	"regexp"
	"strings"
)

// PEM is ASCII, so without its marks and zero bytes UTF-16 of either order is the same text.
// Windows' copy command ends what it joins with Ctrl-Z.
var unmarked = strings.NewReplacer("\ufeff", "", "\xff\xfe", "", "\xfe\xff", "", "\x00", "", "\x1a", "")

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// A block is joined to the end of another, or to an SSH key. After anything else it is commented out.
var beginsInALine = regexp.MustCompile(`^(-----END [^-]*-----\s*|ssh-.*)(-----BEGIN )`)

// Tidy undoes each part's byte-order mark, UTF-16, line ends, indentation and lack of a last newline.
// It takes the bytes as they were saved, since to decode them by the first part's mark would garble the others.
func Tidy(joined []byte) (tidy []byte) {
	for line := range strings.Lines(lineEnds.Replace(unmarked.Replace(string(joined)))) {
		tidy = append(tidy, beginsInALine.ReplaceAllString(strings.TrimLeft(line, " \t"), "$1\n$2")...)
	}
	return tidy
}
