package config

import (
	"encoding/base64"
	"fmt"
	"math"
	"regexp"
	"time"

	"github.com/dustin/go-humanize"
)

// Duration is written as in "90s" or "168h". It is a struct, so that a bare number
// is refused and not taken for nanoseconds.
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil {
		return fmt.Errorf(`%.40q is not a duration such as "500ms", "90s" or "168h"`, text)
	}
	return nil
}

// Size is a number of bytes, written as in "512MiB" or "2TB".
type Size uint64

// sizePattern keeps commas out: "1,5GB" would be read as 15 GB.
var sizePattern = regexp.MustCompile(`^[0-9]+(\.[0-9]+)? ?[A-Za-z]*$`)

// String uses the largest unit that loses nothing.
func (s Size) String() string {
	n, units := uint64(s), []string{"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"}
	for n != 0 && n%1024 == 0 {
		n, units = n/1024, units[1:]
	}
	return fmt.Sprint(n, units[0])
}

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	if err != nil || n > math.MaxInt64 || !sizePattern.Match(text) {
		return fmt.Errorf(`%.40q is not a size such as "512MiB" or "1.5TB"`, text)
	}
	*s = Size(n)
	return nil
}

// Base64 is bytes written as text.
type Base64 []byte

func (b Base64) String() string { return base64.StdEncoding.EncodeToString(b) }

// MarshalText implements encoding.TextMarshaler.
func (b Base64) MarshalText() ([]byte, error) { return []byte(b.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Base64) UnmarshalText(text []byte) (err error) {
	*b, err = base64.StdEncoding.AppendDecode(nil, text)
	return err
}
