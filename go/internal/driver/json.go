package main

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"time"

	"leasehold.example/leasehold.git/go/leasehold"
)

type args object

func (a args) has(name string) bool { return a[name] != nil }

func (a args) text(name string) string { text, _ := a[name].(string); return text }

func (a args) number(name string) int { number, _ := a[name].(float64); return int(number) }

func (a args) duration(name string) time.Duration {
	return time.Duration(a.number(name)) * time.Millisecond
}

func (a args) key(name string) string { return decode(a[name]) }

func (a args) keys(name string) []string { return each(a[name].([]any), decode) }

func (a args) rows(name string) []leasehold.Row {
	pairs, _ := a[name].([]any)
	return each(pairs, func(pair any) leasehold.Row {
		return leasehold.Row{Key: decode(pair.([]any)[0]), Value: []byte(decode(pair.([]any)[1]))}
	})
}

func (a args) amount() int64 { amount, _ := strconv.ParseInt(a.text("amount"), 10, 64); return amount }

func (a args) timestamp(name string) leasehold.Timestamp {
	timestamp, err := strconv.ParseUint(a.text(name), 10, 64)
	if err != nil {
		return 0
	}
	return leasehold.Timestamp(timestamp)
}

func (a args) value() []byte {
	buffer := []byte(a.key("value"))
	buffers.Store(&buffer, nil)
	return buffer
}

func (a args) wait() []leasehold.LockOption { return ifGiven(a, "wait_ms", leasehold.Wait) }

func (a args) ttl() []leasehold.PutOption { return ifGiven(a, "ttl_ms", leasehold.TTL) }

func ifGiven[T any](a args, name string, option func(time.Duration) T) []T {
	if !a.has(name) {
		return nil
	}
	return []T{option(a.duration(name))}
}

func (a args) options() (given []leasehold.Option) {
	for name, option := range map[string]leasehold.Option{
		"name": leasehold.Name(a.text("name")), "traceparent": leasehold.Traceparent(a.text("traceparent")),
		"lease_ms": leasehold.Lease(a.duration("lease_ms")), "lock_wait_ms": leasehold.LockWait(a.duration("lock_wait_ms")),
		"max_hold_ms": leasehold.MaxHold(a.duration("max_hold_ms")), "attempts": leasehold.Attempts(a.number("attempts")),
		"pinned": leasehold.Pinned(), "serializable": leasehold.Serializable(),
	} {
		if a.has(name) && a[name] != false {
			given = append(given, option)
		}
	}
	return given
}

func (a args) keyRange() leasehold.Range {
	keys := leasehold.Prefix(a.key("prefix")).From(a.key("start"))
	if a.has("end") {
		keys = keys.Before(a.key("end"))
	}
	if a.has("limit") {
		keys = keys.Limit(a.number("limit"))
	}
	if a["reverse"] == true {
		keys = keys.Reverse()
	}
	return keys
}

func (a args) at() leasehold.At {
	when, err := time.Parse(time.RFC3339, a.text("at"))
	switch {
	case !a.has("at"):
		return leasehold.Now()
	case err == nil:
		return leasehold.AtTime(when)
	case a.timestamp("at") != 0:
		return leasehold.AtTimestampOf(a.timestamp("at"), a.text("cluster"))
	}
	return leasehold.AtName(a.text("at"))
}

func expectations(given any) []leasehold.Expect {
	return each(given.([]any), func(one any) leasehold.Expect {
		key, expected := decode(one.([]any)[0]), one.([]any)[1]
		switch expected {
		case true:
			return leasehold.Any(key)
		case false:
			return leasehold.Absent(key)
		}
		return leasehold.Equals(key, []byte(decode(expected)))
	})
}

func toJSON(result any) any {
	switch value := result.(type) {
	case []byte:
		return unless(value == nil, encode(string(value)))
	case [][]byte:
		return each(value, func(one []byte) any { return toJSON(one) })
	case []string:
		return each(value, encode)
	case []leasehold.Row:
		return each(value, func(row leasehold.Row) []any { return []any{encode(row.Key), toJSON(row.Value)} })
	case leasehold.Timestamp:
		return strconv.FormatUint(uint64(value), 10)
	case time.Duration:
		return value.Milliseconds()
	case []leasehold.NamedSnapshot:
		return each(value, func(one leasehold.NamedSnapshot) object {
			return object{"name": one.Name, "timestamp": toJSON(one.Timestamp), "left_ms": toJSON(one.Left), "lost": one.Lost}
		})
	}
	return result
}

func unless(isMissing bool, value any) any {
	if isMissing {
		return nil
	}
	return value
}

func each[From, To any](all []From, one func(From) To) []To {
	converted := make([]To, len(all))
	for index, item := range all {
		converted[index] = one(item)
	}
	return converted
}

func decode(latin1 any) string {
	text, _ := latin1.(string)
	raw := make([]byte, 0, len(text))
	for _, character := range text {
		raw = append(raw, byte(character))
	}
	return string(raw)
}

func encode(raw string) string {
	return string(each([]byte(raw), func(one byte) rune { return rune(one) }))
}

// freeze stops every goroutine, as the garbage collector may.
func freeze(length time.Duration) error {
	script := fmt.Sprintf("kill -STOP %[1]d; sleep %[2]f; kill -CONT %[1]d", os.Getpid(), length.Seconds())
	return exec.Command("sh", "-c", script).Run()
}
