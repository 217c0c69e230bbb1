// Package pemtext mends or refuses PEM files that people have joined, whose blocks pem.Decode would pass over in silence.
package pemtext

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// PEM is ASCII, so without its marks and zero bytes UTF-16 of either order is the same text.
// Windows' copy command ends what it joins with Ctrl-Z.
var unmarked = strings.NewReplacer("\ufeff", "", "\xff\xfe", "", "\xfe\xff", "", "\x00", "", "\x1a", "")

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

var (
	// Anything may be joined to the end of a block, and a block to an SSH key.
	joint  = regexp.MustCompile(`(?m)^([ \t]*-----END [^-\n]*-----)[ \t]*(\S)|^([ \t]*ssh-.*)(-----BEGIN )`)
	indent = regexp.MustCompile(`(?m)^[ \t]+`)
	ends   = regexp.MustCompile(`(?m)^[ \t]*[A-Za-z0-9+/=]+[ \t]*\n[ \t]*-----END `)
	// Word processors turn hyphens into other dashes.
	dashed = regexp.MustCompile(`(?m)^[ \t]*(\p{Pd}+) ?BEGIN `)
	// A block that begins after a comment's mark, or after a word and a space, is commented out.
	meant = regexp.MustCompile(`(?m)^[ \t]*-----BEGIN |[^\s#;/]-----BEGIN [^-\n]*-----[ \t]*$`)
)

// Tidy undoes each part's byte-order mark, UTF-16, line ends, indentation and lack of a last newline,
// and fails if a block still cannot be read. It takes the bytes as they were saved, since to decode them
// by the first part's mark would garble the others.
func Tidy(joined []byte) ([]byte, error) { return checked(indent.ReplaceAll(mend(joined), nil)) }

// TidyUnindented is Tidy, but refuses an indented block. Other tools pass one over, so it may be meant to be left out.
func TidyUnindented(joined []byte) ([]byte, error) { return checked(mend(joined)) }

func mend(joined []byte) []byte {
	return joint.ReplaceAll([]byte(lineEnds.Replace(unmarked.Replace(string(joined)))), []byte("$1$3\n$2$4"))
}

func checked(text []byte) ([]byte, error) {
	begins := append(meant.FindAllIndex(text, -1), []int{len(text)})
	for i := range len(begins) - 1 {
		if !strings.HasPrefix(string(text[begins[i][0]:begins[i][1]]), "-----BEGIN ") {
			return nil, fmt.Errorf("PEM block %d does not begin its line", i+1)
		}
		if block, _ := pem.Decode(text[begins[i][0]:begins[i+1][0]]); block == nil {
			return nil, fmt.Errorf("PEM block %d is cut short or damaged", i+1)
		}
	}
	if len(ends.FindAll(text, -1)) > strings.Count(string(text), "-----BEGIN ") {
		return nil, errors.New("a PEM block's BEGIN line is missing or damaged")
	}
	for _, line := range dashed.FindAllSubmatch(text, -1) {
		if !bytes.HasSuffix(line[0], []byte("-----BEGIN ")) {
			return nil, fmt.Errorf("a PEM block's BEGIN line starts with %q, and not with five hyphens", line[1])
		}
	}
	return text, nil
}
