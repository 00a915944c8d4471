// Driver lets the conformance suite use the client, through its public API only. See conformance/README.md.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"leasehold.example/leasehold.git/go/leasehold"
)

type object = map[string]any

type request struct {
	ID       int
	On, Call string
	With     args
}

// A block is a transaction or a snapshot whose work is running.
type block struct {
	reads
	ending chan error
	// The work is to count as the one that has given it up.
	isGivenUp atomic.Bool
}

type reads interface {
	Get(context.Context, string) ([]byte, error)
	BatchGet(context.Context, []string) ([][]byte, error)
	Scan(context.Context, leasehold.Range) ([]leasehold.Row, error)
	ScanIter(context.Context, leasehold.Range) iter.Seq2[leasehold.Row, error]
}

type signal struct {
	held   context.Context
	cancel context.CancelFunc
}

type scan func() (leasehold.Row, error, bool)

var (
	objects, failures, buffers sync.Map
	names                      atomic.Int64
	writing                    sync.Mutex
	errApplication             = errors.New("declined")
)

func main() {
	say(object{"features": []string{"cancel", "cancel_any", "detour", "ed25519", "error_values", "lease_signal", "renewal", "reuse", "stall"}})
	input := json.NewDecoder(os.Stdin)
	for {
		var next request
		if input.Decode(&next) != nil {
			return
		}
		go answer(next)
	}
}

func say(message object) {
	writing.Lock()
	defer writing.Unlock()
	if err := json.NewEncoder(os.Stdout).Encode(message); err != nil {
		panic(err)
	}
}

func keep(value any, err error) (any, error) {
	name := strconv.FormatInt(names.Add(1), 10)
	objects.Store(name, value)
	return name, err
}

func answer(r request) {
	ctx := context.Background()
	if kept, ok := objects.Load(r.With.text("under")); ok {
		ctx = kept.(signal).held
	}
	if r.With.has("cancel_after_ms") {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.With.duration("cancel_after_ms"))
		defer cancel()
	}
	result, err := perform(ctx, r)
	if err == nil {
		say(object{"id": r.ID, "ok": toJSON(result)})
		return
	}
	failures.Store(float64(r.ID), err)
	fields := object{"kind": "driver", "message": err.Error(), "transient": leasehold.IsTransient(err)}
	if own, ok := errors.AsType[*leasehold.Error](err); ok {
		fields["kind"], fields["keys"], fields["token"] = own.Kind, toJSON(own.Keys), own.Token
		fields["holder"], fields["holder_name"] = own.Holder, own.HolderName
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		fields["kind"] = "cancelled"
	} else if errors.Is(err, errApplication) {
		fields["kind"] = "application"
	}
	say(object{"id": r.ID, "error": fields})
}

func perform(ctx context.Context, r request) (any, error) {
	with := r.With
	if _, err := strconv.ParseInt(with.text("amount"), 10, 64); with.has("amount") && err != nil {
		return nil, &leasehold.Error{Kind: leasehold.ErrInvalid, Message: "Go's amounts are 64-bit"}
	}
	target, _ := objects.Load(r.On)
	switch on := target.(type) {
	case *leasehold.Client:
		return onClient(ctx, on, r)
	case *block:
		return onBlock(ctx, on, r.Call, with)
	case *leasehold.Watch:
		return onWatch(ctx, on, r.Call, with)
	case signal:
		return nil, context.Cause(on.held)
	case scan:
		var rows []leasehold.Row
		for !with.has("count") || len(rows) < with.number("count") {
			row, err, ok := on()
			if err != nil || !ok {
				return rows, err
			}
			rows = append(rows, row)
		}
		return rows, nil
	}
	switch r.Call {
	case "connect":
		options := []leasehold.ClientOption{leasehold.TLS(with.text("tls"))}
		if with.has("timeout_ms") {
			options = append(options, leasehold.Timeout(with.duration("timeout_ms")))
		}
		for _, option := range with.options() {
			options = append(options, option)
		}
		return keep(leasehold.Open(strings.Join(with.keys("gateways"), ","), options...))
	case "sleep":
		time.Sleep(with.duration("for_ms"))
	case "reuse":
		for buffer := range buffers.Range {
			clear(*buffer.(*[]byte))
			buffers.Delete(buffer)
		}
	default:
		panic(r.Call)
	}
	return nil, nil
}

func onClient(ctx context.Context, db *leasehold.Client, r request) (any, error) {
	enter := func(inner reads) error {
		entered := &block{reads: inner, ending: make(chan error)}
		name, _ := keep(entered, nil)
		say(object{"id": r.ID, "work": name})
		err := <-entered.ending
		if entered.isGivenUp.Load() {
			inner.(*leasehold.Txn).GiveBack()
		}
		return err
	}
	with, work := r.With, func(txn *leasehold.Txn) error { return enter(txn) }
	switch r.Call {
	case "transaction":
		return nil, db.Transact(ctx, work, with.options()...)
	case "run":
		return nil, db.Run(ctx, work, with.options()...)
	case "resume":
		return nil, db.Resume(ctx, with.text("handle"), work, with.options()...)
	case "snapshot":
		return nil, db.Snapshot(ctx, with.at(), func(snapshot *leasehold.Snapshot) error { return enter(snapshot) })
	case "snapshots":
		return db.Snapshots(ctx)
	case "drop_snapshot":
		return db.DropSnapshot(ctx, with.text("name"))
	case "extend":
		return db.Extend(ctx, with.text("handle"), with.duration("ttl_ms"))
	case "available":
		amount, err := db.Available(ctx, with.key("key"))
		return strconv.FormatInt(amount, 10), err
	case "find_hold":
		found, err := db.FindHold(ctx, with.key("key"))
		if found == nil {
			return nil, err
		}
		return object{"value": toJSON(found.Value), "left_ms": toJSON(found.Left), "handle": found.Handle}, nil
	case "held":
		return db.Held(ctx, with.keyRange())
	case "outcome":
		return db.Outcome(ctx, with.text("token"))
	case "settle":
		return db.Settle(ctx, with.text("token"))
	case "watch":
		options := leasehold.WatchOptions{
			Name: with.text("name"), Keep: with.duration("keep_ms"), ManualAck: with["manual_ack"] == true,
			Part: uint32(with.number("part")), Parts: uint32(with.number("parts")), After: with.timestamp("since"),
			Cluster: with.text("cluster"),
		}
		if options.After == 0 {
			options.Since = with.text("since")
		}
		return keep(db.Watch(ctx, with.keyRange(), options))
	case "get":
		return db.Get(ctx, with.key("key"))
	case "put":
		return nil, db.Put(ctx, with.key("key"), with.value(), with.ttl()...)
	case "delete":
		return nil, db.Delete(ctx, with.key("key"))
	case "add":
		return nil, db.Add(ctx, with.key("key"), with.amount())
	case "close":
		db.Close()
		return nil, nil
	}
	panic(r.Call)
}

func onBlock(ctx context.Context, on *block, call string, with args) (any, error) {
	switch call {
	case "leave":
		failure, _ := failures.Load(with["error"])
		err, _ := failure.(error)
		outage := &leasehold.Error{Kind: leasehold.ErrUnavailable, Transient: true}
		if err = cmp.Or(err, map[any]error{"application": errApplication, "unavailable": outage}[with["error"]]); err != nil {
			err = fmt.Errorf("the work failed: %w", err)
		}
		on.ending <- err
		return nil, nil
	case "rollback", "give_back":
		on.isGivenUp.Store(!with.has("as_watchdog"))
	case "get":
		return on.Get(ctx, with.key("key"))
	case "batch_get":
		return on.BatchGet(ctx, with.keys("keys"))
	case "scan":
		return on.Scan(ctx, with.keyRange())
	case "scan_iter":
		next, _ := iter.Pull2(on.ScanIter(ctx, with.keyRange()))
		return keep(scan(next), nil)
	case "timestamp":
		return on.reads.(*leasehold.Snapshot).Timestamp, nil
	case "cluster":
		return on.reads.(*leasehold.Snapshot).Cluster, nil
	case "keep":
		length := 24 * time.Hour
		if with.has("keep_ms") {
			length = with.duration("keep_ms")
		}
		return nil, on.reads.(*leasehold.Snapshot).Keep(ctx, with.text("name"), length)
	}
	return onTxn(ctx, on.reads.(*leasehold.Txn), call, with)
}

func onTxn(ctx context.Context, txn *leasehold.Txn, call string, with args) (any, error) {
	switch call {
	case "put":
		return nil, txn.Put(with.key("key"), with.value(), with.ttl()...)
	case "put_all":
		var err error
		for _, row := range with.rows("rows") {
			err = cmp.Or(err, txn.Put(row.Key, row.Value))
		}
		return nil, err
	case "delete":
		return nil, txn.Delete(with.key("key"))
	case "add":
		return nil, txn.Add(with.key("key"), with.amount())
	case "take":
		return nil, txn.Take(ctx, with.key("key"), with.amount(), with.wait()...)
	case "lock":
		return txn.Lock(ctx, with.keys("keys"), with.wait()...)
	case "lock_if":
		return txn.LockIf(ctx, expectations(with["expected"]), with.wait()...)
	case "skip_locked":
		return txn.SkipLocked(ctx, expectations(with["expected"]), with.number("limit"))
	case "lock_first":
		index, err := txn.LockFirst(ctx, each(with["groups"].([]any), expectations))
		return unless(index < 0, index), err
	case "unlock":
		return nil, txn.Unlock(ctx, with.keys("keys"))
	case "commit":
		timestamp, err := txn.Commit(ctx)
		return unless(timestamp == 0, timestamp), err
	case "rollback":
		return nil, txn.Rollback(ctx)
	case "give_back":
		txn.GiveBack()
		return nil, nil
	case "detach":
		return txn.Detach(ctx, with.duration("ttl_ms"), with.rows("publish")...)
	case "start_ts":
		return txn.StartTS(ctx)
	case "token":
		return txn.Token(ctx)
	case "next_handle":
		return unless(txn.NextHandle() == "", txn.NextHandle()), nil
	case "lease_lost":
		return txn.LeaseLost(), nil
	case "await_lease_lost":
		held, cancel := txn.WhileHeld(ctx)
		defer cancel()
		<-held.Done()
		return nil, context.Cause(held)
	case "keep_signal":
		held, cancel := txn.WhileHeld(context.Background())
		return keep(signal{held, cancel}, nil)
	case "stall":
		err := freeze(with.duration("for_ms"))
		return txn.LeaseLost(), err
	case "waited":
		waited, ok := txn.Waited()
		fields := object{"ms": waited.For.Milliseconds(), "key": encode(waited.Key), "holder": waited.Holder, "holder_name": waited.HolderName}
		return unless(!ok, fields), nil
	}
	panic(call)
}

func onWatch(ctx context.Context, watch *leasehold.Watch, call string, with args) (any, error) {
	switch call {
	case "next":
		commit, err := watch.Next(ctx)
		return object{"commit_ts": toJSON(commit.Timestamp), "cursor": commit.Cursor, "writes": toJSON(commit.Writes)}, err
	case "cursor":
		return watch.Cursor(), nil
	case "acknowledge":
		return nil, watch.Acknowledge(ctx, with.text("cursor"))
	case "close":
		watch.Close()
		return nil, nil
	}
	panic(call)
}
