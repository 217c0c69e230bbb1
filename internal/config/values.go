package config

import (
	"encoding/base64"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
)

// Duration is written as in "90s" or "7d". It is a struct, so that a bare number
// is refused and not taken for nanoseconds.
type Duration struct{ time.Duration }

// String counts whole years or days, for more than a day.
func (d Duration) String() string {
	for _, unit := range []byte("yd") {
		if one := time.Duration(hoursIn[unit]) * time.Hour; d.Hours() > 24 && d.Duration%one == 0 {
			return fmt.Sprintf("%d%c", d.Duration/one, unit)
		}
	}
	return d.Duration.String()
}

// MarshalText keeps to the units that time.ParseDuration reads.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.Duration.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = ParseDuration(string(text))
	return err
}

var (
	longTerm = regexp.MustCompile(`[0-9.]+[dwy]`)
	hoursIn  = map[byte]float64{'d': 24, 'w': 7 * 24, 'y': 365 * 24}
)

// ParseDuration is time.ParseDuration with days, weeks and years of 365 days.
func ParseDuration(text string) (time.Duration, error) {
	d, err := time.ParseDuration(longTerm.ReplaceAllStringFunc(text, func(term string) string {
		count, err := strconv.ParseFloat(term[:len(term)-1], 64)
		if err != nil {
			return term
		}
		return strconv.FormatFloat(count*hoursIn[term[len(term)-1]], 'f', -1, 64) + "h"
	}))
	if err != nil {
		return 0, fmt.Errorf(`%.40q is not a duration such as "500ms", "90s", "12h", "7d" or "1y", of under 292 years`, text)
	}
	return d, nil
}

// Size is a number of bytes, written as in "512MiB" or "2TB".
type Size uint64

// sizePattern keeps commas out: "1,5GB" would be read as 15 GB.
var sizePattern = regexp.MustCompile(`^[0-9]+(\.[0-9]+)? ?[A-Za-z]*$`)

// String uses the largest unit that loses nothing.
func (s Size) String() string {
	n, unit, decimal, binary := s, "B", Size(1), Size(1)
	for _, prefix := range "KMGTPE" {
		if decimal, binary = decimal*1000, binary*1024; s != 0 && s%binary == 0 {
			n, unit = s/binary, string(prefix)+"iB"
		} else if s != 0 && s%decimal == 0 {
			n, unit = s/decimal, string(prefix)+"B"
		}
	}
	return fmt.Sprint(uint64(n), unit)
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
