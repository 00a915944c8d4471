package leasehold

// What the application passes in is checked and copied here, before any of it reaches a transaction.

import (
	"cmp"
	"time"

	pb "leasehold.example/leasehold.git/go/leaseholdv1"
)

// The gateway ends a transaction that writes more, so such a write must not get there.
const (
	maxKeyBytes       = 4 << 10
	maxValueBytes     = 1 << 20
	maxPublishedBytes = 256 << 10
	maxTTL            = 3650 * 24 * time.Hour
)

const (
	// Of the keys in one call of a get or an unlock.
	callBytes = 1 << 20
	// Of the writes or the keys to lock in one message, which no echo can pass.
	writeBytes = 32 << 10
	// At least what a key and its value take in a message, beyond their own bytes.
	framingBytes = 24
)

// Timestamp orders commits and snapshots.
type Timestamp uint64

// Row has a nil Value only if there is no such row.
type Row struct {
	Key   string
	Value []byte
}

// Expect is a key to lock, with what its row must hold.
type Expect struct {
	key            string
	value          []byte
	absent, equals bool
}

// Any accepts whatever the row holds.
func Any(key string) Expect { return Expect{key: key} }

// Absent expects that there is no such row.
func Absent(key string) Expect { return Expect{key: key, absent: true} }

// Equals expects this value. As from [Txn.Get], nil stands for an absent row.
func Equals(key string, value []byte) Expect {
	return Expect{key: key, value: append([]byte{}, value...), absent: value == nil, equals: value != nil}
}

// Range is a range of keys. The zero value has them all, and each method narrows a copy.
type Range struct {
	start   string
	end     *string
	limit   *int
	reverse bool
}

// Prefix is the range of the keys that begin so.
func Prefix(prefix string) Range {
	for last := len(prefix) - 1; last >= 0; last-- {
		if prefix[last] != 0xff {
			return Range{start: prefix}.Before(prefix[:last] + string([]byte{prefix[last] + 1}))
		}
	}
	return Range{start: prefix}
}

// From leaves out the keys before start.
func (r Range) From(start string) Range { r.start = max(r.start, start); return r }

// Before leaves out end and the keys after it.
func (r Range) Before(end string) Range {
	if r.end == nil || end < *r.end {
		r.end = &end
	}
	return r
}

// Limit takes only the first so many rows.
func (r Range) Limit(rows int) Range { r.limit = &rows; return r }

// Reverse begins at the highest key, so Limit takes the last rows.
func (r Range) Reverse() Range { r.reverse = true; return r }

func (r Range) scan() (*pb.Scan, error) {
	scan := &pb.Scan{Start: []byte(r.start), Reverse: r.reverse}
	if r.end != nil {
		scan.End = []byte(*r.end)
	}
	if r.limit != nil {
		if *r.limit < 0 {
			return nil, invalid("a limit cannot be %d", *r.limit)
		}
		scan.Limit = new(uint64(*r.limit))
	}
	return scan, checkSize("a range's bound", max(len(scan.Start), len(scan.End)), maxValueBytes)
}

func checkSize(what string, size, limit int) error {
	if size > limit {
		return invalid("%s has %d bytes, and the limit is %d", what, size, limit)
	}
	return nil
}

func keyOf(key string) ([]byte, error) {
	if key == "" {
		return nil, invalid("a key cannot be empty")
	}
	return []byte(key), checkSize("a key", len(key), maxKeyBytes)
}

func putOf(key string, value []byte, options []PutOption) (write *pb.Write, err error) {
	if err := checkSize("a value", len(value), maxValueBytes); err != nil {
		return nil, err
	}
	// Never nil, which would delete the row.
	write = &pb.Write{Value: append([]byte{}, value...)}
	for _, option := range options {
		if option.ttl <= 0 || option.ttl > maxTTL {
			return nil, invalid("a ttl must be above zero and at most 3,650 days, not %v", option.ttl)
		}
		write.TtlMs = new(roundUp(option.ttl))
	}
	write.Key, err = keyOf(key)
	return write, err
}

func publishedOf(rows []Row) ([]*pb.Row, error) {
	size := 0
	published, err := convert(rows, func(row Row) (*pb.Row, error) {
		size += len(row.Key) + len(row.Value)
		write, err := putOf(row.Key, row.Value, nil)
		return &pb.Row{Key: write.GetKey(), Value: write.GetValue()}, err
	})
	return published, cmp.Or(err, checkSize("the set of published rows", size, maxPublishedBytes))
}

func (e Expect) lockKey() (*pb.LockKey, error) {
	key, err := keyOf(e.key)
	if err != nil {
		return nil, err
	}
	wanted := &pb.LockKey{Key: key}
	if e.absent {
		wanted.Expect = &pb.LockKey_Absent{}
	} else if e.equals {
		wanted.Expect = &pb.LockKey_Equals{Equals: e.value}
	}
	return wanted, checkSize("an expected value", len(e.value), maxValueBytes)
}

func convert[From, To any](all []From, one func(From) (To, error)) (converted []To, err error) {
	converted = make([]To, len(all))
	for index, item := range all {
		if converted[index], err = one(item); err != nil {
			return nil, err
		}
	}
	return converted, nil
}

func rowsOf(given []*pb.Row) (rows []Row) {
	for _, row := range given {
		rows = append(rows, Row{string(row.Key), row.Value})
	}
	return rows
}

func valuesOf(answers ...*pb.Response) (values [][]byte) {
	for _, answer := range answers {
		for _, row := range answer.GetRows().GetRows() {
			values = append(values, row.Value)
		}
	}
	return values
}

// inParts returns at least one part, and none larger than partBytes and one item.
func inParts[T any](items []T, partBytes int, sizeOf func(T) int) (parts [][]T) {
	first, size := 0, 0
	for index, item := range items {
		if size >= partBytes {
			parts, first, size = append(parts, items[first:index]), index, 0
		}
		size += sizeOf(item) + framingBytes
	}
	return append(parts, items[first:])
}

// messagesOf puts the writes in front of a call, in small messages.
func messagesOf(writes []*pb.Write, call *pb.Request) (messages []*pb.Request) {
	for _, part := range inParts(writes, writeBytes, func(write *pb.Write) int {
		scan := write.Scan.GetOpen()
		return len(write.Key) + len(write.Value) + len(scan.GetStart()) + len(scan.GetEnd())
	}) {
		messages = append(messages, &pb.Request{Writes: part})
	}
	keys := inParts(call.GetLock().GetKeys(), writeBytes, func(key *pb.LockKey) int { return len(key.Key) + len(key.GetEquals()) })
	if len(keys) > 1 {
		for _, part := range keys {
			messages = append(messages, &pb.Request{Call: &pb.Request_Lock{Lock: &pb.Lock{Keys: part, More: true}}})
		}
		call.GetLock().Keys = nil
		return append(messages, call)
	}
	last := len(messages) - 1
	call.Writes, messages[last] = messages[last].Writes, call
	return messages
}
