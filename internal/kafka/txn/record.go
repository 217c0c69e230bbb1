package txn

import (
	"encoding/binary"
	"errors"
	"strings"
	"time"
)

// Term is a producer's id and epoch as one number, which only rises for a transactional id. None is 0.
type Term uint64

const (
	epochBits = 14 // so that no client sees the highest epoch, at which some start afresh
	// maxLeap bounds the ids that a new program passes over. They are random so that none is given twice if a recovery loses a record.
	maxLeap = 1 << 20
)

// TermOf returns 0 for numbers that no gateway gives out.
func TermOf(id int64, epoch int16) Term {
	if id <= 0 || id >= 1<<(63-epochBits) || epoch < 0 || epoch >= 1<<epochBits {
		return 0
	}
	return Term(id)<<epochBits | Term(epoch)
}

// Numbers undoes TermOf.
func (t Term) Numbers() (id int64, epoch int16) {
	return int64(t >> epochBits), int16(t % (1 << epochBits))
}

// Record is all that the cluster keeps of a transactional id, as the cursor of its named producer.
type Record struct {
	// Term is the latest, and First the first that its program had. Any below that is a zombie's.
	Term, First Term
	// Committed says that the last transaction of Term was, and that no request of another has been accepted.
	Committed bool
	// Won is the last earlier term that ended so.
	Won Term
	// Timeout is the one that the program asked for.
	Timeout time.Duration
}

// next returns the record that ends a term. With no leap, the same program has the next.
func (r Record) next(leap uint64) Record {
	next := Record{Term: r.Term + 1, First: r.First, Won: r.Won, Timeout: r.Timeout}
	if r.Committed {
		next.Won = r.Term
	}
	if leap > 0 {
		next.Term = (r.Term>>epochBits + 1 + Term(leap%maxLeap)) << epochBits
		next.First = next.Term
	}
	return next
}

const magic = "txn1"

// ErrForeign is for a producer's name that something else has used.
var ErrForeign = errors.New("its producer has a cursor that no gateway stored")

// Cursor encodes the record. Gateways of all releases must read it.
func (r Record) Cursor() []byte {
	cursor, _ := binary.Append([]byte(magic), binary.LittleEndian, r) // its size is fixed
	return cursor
}

// ParseRecord returns the zero record for no cursor.
func ParseRecord(cursor []byte) (r Record, err error) {
	if len(cursor) == 0 {
		return r, nil
	}
	body, ours := strings.CutPrefix(string(cursor), magic)
	if _, err := binary.Decode([]byte(body), binary.LittleEndian, &r); err != nil || !ours {
		return Record{}, ErrForeign
	}
	return r, nil
}
