package identity

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// Whether a block is valid rests on its certificates, and which ones crypto/x509 accepts
// changes between releases of Go. So they are read here, by a profile that only new rules
// can change. docs/keys.md states it.

// certificate is what the profile reads of an X.509 certificate.
type certificate struct {
	signed, signature   []byte
	serial              []byte // big-endian, without leading zeros
	notBefore, notAfter time.Time
	name                string
	units               []string
	key                 PublicKey
}

var (
	errNotX509    = errors.New("not a sound X.509 certificate")
	errNotEd25519 = errors.New("certificates must use Ed25519")

	// The contents of an AlgorithmIdentifier, and of two object identifiers.
	ed25519Algorithm   = []byte{byte(asn1.OBJECT_IDENTIFIER), 3, 43, 101, 112}
	commonName         = []byte{85, 4, 3}
	organisationalUnit = []byte{85, 4, 11}

	versionTag    = asn1.Tag(0).ContextSpecific().Constructed()
	extensionsTag = asn1.Tag(3).ContextSpecific().Constructed()
)

func readCertificate(der []byte) (*certificate, error) {
	if len(der) > MaxCertificate {
		return nil, fmt.Errorf("a certificate may have %d bytes, not %d", MaxCertificate, len(der))
	}
	var outer, signed, fields, validity, subject, keyInfo, innerAlgorithm, keyAlgorithm, outerAlgorithm cryptobyte.String
	var key []byte
	c, input := new(certificate), cryptobyte.String(der)
	if !input.ReadASN1(&outer, asn1.SEQUENCE) || !input.Empty() || !outer.ReadASN1Element(&signed, asn1.SEQUENCE) {
		return nil, errNotX509
	}
	c.signed = signed
	sound := outer.ReadASN1(&outerAlgorithm, asn1.SEQUENCE) && outer.ReadASN1BitStringAsBytes(&c.signature) && outer.Empty() &&
		signed.ReadASN1(&fields, asn1.SEQUENCE) &&
		fields.SkipOptionalASN1(versionTag) &&
		fields.ReadASN1Integer(&c.serial) &&
		fields.ReadASN1(&innerAlgorithm, asn1.SEQUENCE) &&
		fields.SkipASN1(asn1.SEQUENCE) && // the issuer, whom the configuration names
		fields.ReadASN1(&validity, asn1.SEQUENCE) && readTime(&validity, &c.notBefore) && readTime(&validity, &c.notAfter) && validity.Empty() &&
		fields.ReadASN1(&subject, asn1.SEQUENCE) && c.readSubject(subject) &&
		fields.ReadASN1(&keyInfo, asn1.SEQUENCE) && keyInfo.ReadASN1(&keyAlgorithm, asn1.SEQUENCE) && keyInfo.ReadASN1BitStringAsBytes(&key) && keyInfo.Empty() &&
		fields.SkipOptionalASN1(extensionsTag) && fields.Empty()
	if !sound {
		return nil, errNotX509
	}
	for _, algorithm := range [][]byte{innerAlgorithm, keyAlgorithm, outerAlgorithm} {
		if !bytes.Equal(algorithm, ed25519Algorithm) {
			return nil, errNotEd25519
		}
	}
	if c.key, sound = ToPublicKey(key); !sound {
		return nil, errNotEd25519
	}
	return c, nil
}

// readTime takes the two forms that RFC 5280 allows: whole seconds, in UTC.
func readTime(s *cryptobyte.String, into *time.Time) bool {
	const layout = "20060102150405Z"
	var digits cryptobyte.String
	var tag asn1.Tag
	if !s.ReadAnyASN1(&digits, &tag) || tag != asn1.UTCTime && tag != asn1.GeneralizedTime {
		return false
	}
	text := string(digits)
	if tag == asn1.UTCTime && text < "50" {
		text = "20" + text
	} else if tag == asn1.UTCTime {
		text = "19" + text
	}
	var err error
	*into, err = time.Parse(layout, text)
	// The comparison keeps out whatever else time.Parse may let through.
	return err == nil && into.Format(layout) == text
}

// readSubject keeps the one common name and the organisational units, and passes over the rest.
func (c *certificate) readSubject(subject cryptobyte.String) bool {
	for !subject.Empty() {
		var set cryptobyte.String
		if !subject.ReadASN1(&set, asn1.SET) {
			return false
		}
		for !set.Empty() {
			var attribute, kind, value cryptobyte.String
			var tag asn1.Tag
			if !set.ReadASN1(&attribute, asn1.SEQUENCE) || !attribute.ReadASN1(&kind, asn1.OBJECT_IDENTIFIER) || !attribute.ReadAnyASN1(&value, &tag) || !attribute.Empty() {
				return false
			}
			isName, isUnit := bytes.Equal(kind, commonName), bytes.Equal(kind, organisationalUnit)
			switch {
			case !isName && !isUnit:
			case tag != asn1.UTF8String && tag != asn1.PrintableString, isName && c.name != "":
				return false
			case isName:
				c.name = string(value)
			default:
				c.units = append(c.units, string(value))
			}
		}
	}
	return true
}
