// What only Go can get wrong. The conformance suite has the rest. LEASEHOLD_GATEWAY must name a gateway: see go/check.
package leasehold_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/types/descriptorpb"

	lh "leasehold.example/leasehold.git/go/leasehold"
	"leasehold.example/leasehold.git/go/leaseholdv1"
)

var gateway = os.Getenv("LEASEHOLD_GATEWAY")

// setUp returns a client whose leases outlast the test, and a key that no other test uses.
func setUp(t *testing.T) (context.Context, *lh.Client, string) {
	if gateway == "" {
		t.Fatal("set LEASEHOLD_GATEWAY")
	}
	db, err := lh.Open(gateway, lh.Lease(10*time.Minute), lh.Timeout(time.Minute))
	ok(t, err)
	t.Cleanup(db.Close)
	return t.Context(), db, rand.Text()
}

func ok(t *testing.T, err error) {
	t.Helper()
	is(t, err, nil)
}

func is(t *testing.T, err, wanted error) {
	t.Helper()
	if !errors.Is(err, wanted) {
		t.Fatalf("got %v, want %v", err, wanted)
	}
}

func sell(ctx context.Context, txn *lh.Txn, key string) error {
	_, err := txn.Lock(ctx, []string{key})
	return errors.Join(err, txn.Put(key, []byte("ann")))
}

func isFreeAndUnsold(t *testing.T, db *lh.Client, key string) {
	t.Helper()
	ok(t, db.Run(t.Context(), func(txn *lh.Txn) error {
		_, err := txn.LockIf(t.Context(), []lh.Expect{lh.Absent(key)})
		return err
	}))
}

func TestWorkThatPanicsOrExitsFreesItsLocks(t *testing.T) {
	ctx, db, key := setUp(t)
	for _, leave := range []func(){func() { panic("declined") }, runtime.Goexit} {
		var worker sync.WaitGroup
		worker.Go(func() {
			defer func() { _ = recover() }()
			err := db.Run(ctx, func(txn *lh.Txn) error {
				err := sell(ctx, txn, key)
				leave()
				return err
			})
			t.Errorf("it returned %v", err)
		})
		worker.Wait()
		isFreeAndUnsold(t, db, key)
	}
}

func TestTheBlocksContextFreesTheLocksOfWorkThatIgnoresIt(t *testing.T) {
	ctx, db, key := setUp(t)
	block, cancel := context.WithCancel(ctx)
	is(t, db.Run(block, func(txn *lh.Txn) error {
		ok(t, sell(ctx, txn, key))
		cancel()
		isFreeAndUnsold(t, db, key)
		return nil
	}), context.Canceled)
	isFreeAndUnsold(t, db, key)
}

func TestAContextsErrorMeansThatNothingCommitted(t *testing.T) {
	ctx, db, key := setUp(t)
	var buyers sync.WaitGroup
	for buyer := range 8 {
		buyers.Go(func() {
			// The deadline closes in on the time that a commit takes, from both sides.
			for number, limit := 0, time.Millisecond; number < 40; number++ {
				seat := fmt.Sprint(key, buyer, "/", number)
				hurried, cancel := context.WithTimeout(ctx, limit)
				err := db.Run(hurried, func(txn *lh.Txn) error { return sell(hurried, txn, seat) })
				cancel()
				if limit = limit * 3 / 2; err == nil {
					limit /= 2
				}
				var values [][]byte
				lockErr := db.Run(ctx, func(txn *lh.Txn) (err error) {
					values, err = txn.Lock(ctx, []string{seat})
					return err
				})
				isLate := errors.Is(err, context.DeadlineExceeded)
				if lockErr != nil || (isLate && values[0] != nil) || (err == nil && values[0] == nil) ||
					(err != nil && !isLate && !errors.Is(err, lh.ErrUnknown)) {
					t.Errorf("after %v, the seat is %q (%v)", err, values, lockErr)
				}
			}
		})
	}
	buyers.Wait()
}

func TestNilIsOnlyAnAbsentRow(t *testing.T) {
	ctx, db, key := setUp(t)
	ok(t, db.Put(ctx, key, nil))
	ok(t, db.Run(ctx, func(txn *lh.Txn) error {
		values, err := txn.BatchGet(ctx, []string{key, key + "absent"})
		if err != nil || values[0] == nil || values[1] != nil {
			t.Fatalf("got %#v, %v", values, err)
		}
		_, err = txn.LockIf(ctx, []lh.Expect{lh.Equals(key, values[0]), lh.Equals(key+"absent", values[1])})
		return err
	}))
}

func TestErrorsMatchTheirKindThroughWrapping(t *testing.T) {
	ctx, db, key := setUp(t)
	declined := errors.New("declined")
	shared := &lh.Error{Kind: lh.ErrExpired, Transient: true}
	err := db.Run(ctx, func(txn *lh.Txn) error {
		ok(t, txn.Add(key, 1))
		_, err := txn.Commit(ctx)
		return errors.Join(err, fmt.Errorf("%w: %w", declined, shared))
	})
	for _, wanted := range []error{declined, lh.ErrExpired, lh.ErrRolledBack} {
		is(t, err, wanted)
	}
	if errors.Is(err, lh.ErrLocked) || lh.IsTransient(err) || !shared.Transient {
		t.Fatalf("%v is of the wrong kind or invites a retry, or the work's own error was changed", err)
	}
}

func TestALoopThatLeavesAScanClosesIt(t *testing.T) {
	ctx, db, key := setUp(t)
	ok(t, db.Run(ctx, func(txn *lh.Txn) (err error) {
		for row := range 1100 {
			err = errors.Join(err, txn.Put(fmt.Sprintf("%s/%04d", key, row), []byte("1")))
		}
		return err
	}))
	ok(t, db.Transact(ctx, func(txn *lh.Txn) error {
		rows := txn.ScanIter(ctx, lh.Prefix(key))
		for _, err := range rows {
			ok(t, err)
			break
		}
		for _, err := range rows {
			is(t, err, lh.ErrInvalid)
		}
		// A scan that was still open would have this row read, and the lock conflict.
		ok(t, db.Put(ctx, key+"/1099", []byte("5")))
		ok(t, txn.Add(key+"/1099", 1))
		_, err := txn.Lock(ctx, []string{key + "/1099"})
		return err
	}))
}

func TestTextThatIsNotUTF8IsInvalidButKeysAreAnyBytes(t *testing.T) {
	ctx, db, key := setUp(t)
	ok(t, db.Put(ctx, key+"\xff", nil))
	is(t, db.Run(ctx, func(*lh.Txn) error { return nil }, lh.Name("\xff")), lh.ErrInvalid)
	is(t, db.Resume(ctx, "\xff", nil), lh.ErrInvalid)
	_, err := db.Settle(ctx, "\xff")
	is(t, err, lh.ErrInvalid)
	_, err = db.Watch(ctx, lh.Prefix(key), lh.WatchOptions{Name: "\xff"})
	is(t, err, lh.ErrInvalid)
}

func TestTheApplicationsMetadataStaysWithIt(t *testing.T) {
	ctx, db, key := setUp(t)
	// gRPC refuses to send this value.
	_, err := db.Available(metadata.AppendToOutgoingContext(ctx, "buyer", "Zoë"), key)
	ok(t, err)
}

func TestOneReadMeetsNoConflictUnderASerializableDefault(t *testing.T) {
	ctx, db, key := setUp(t)
	strict, err := lh.Open(gateway, lh.Serializable(), lh.Lease(10*time.Minute), lh.Timeout(time.Minute))
	ok(t, err)
	defer strict.Close()
	var adders sync.WaitGroup
	defer adders.Wait()
	adding, stop := context.WithCancel(ctx)
	defer stop()
	for range 4 {
		adders.Go(func() {
			for adding.Err() == nil {
				_ = db.Add(adding, key, 1)
			}
		})
	}
	for range 100 {
		_, err := strict.Get(ctx, key)
		ok(t, err)
	}
}

func TestAWatchOutlivesTheContextsOfItsCalls(t *testing.T) {
	ctx, db, key := setUp(t)
	opening, cancel := context.WithCancel(ctx)
	watch, err := db.Watch(opening, lh.Prefix(key), lh.WatchOptions{})
	ok(t, err)
	cancel()
	brief, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	_, err = watch.Next(brief)
	is(t, err, context.DeadlineExceeded)
	ok(t, db.Put(ctx, key, []byte("ann")))
	if commit, err := watch.Next(ctx); err != nil || string(commit.Writes[0].Value) != "ann" {
		t.Fatalf("got %v, %v", commit, err)
	}
	time.AfterFunc(50*time.Millisecond, watch.Close)
	_, err = watch.Next(ctx)
	is(t, err, lh.ErrWatchClosed)
}

// An open bug, which is expected to show: journal/bugs/go-busy-goroutines-cost-leases.md.
func TestALeaseIsRenewedBesideManyGoroutinesThatOnlyCompute(t *testing.T) {
	ctx, db, key := setUp(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	err := db.Transact(ctx, func(txn *lh.Txn) error {
		err := sell(ctx, txn, key)
		var workers sync.WaitGroup
		end := time.Now().Add(4 * time.Second)
		for range 2000 {
			workers.Go(func() {
				for time.Now().Before(end) {
				}
			})
		}
		workers.Wait()
		return err
	}, lh.Lease(2*time.Second))
	if !errors.Is(err, lh.ErrExpired) {
		t.Fatalf("got %v: if the bug no longer shows, invert this check and delete its known issue", err)
	}
}

func TestCloseLeavesNoGoroutine(t *testing.T) {
	ctx, db, key := setUp(t)
	_, err := db.Watch(ctx, lh.Prefix(key), lh.WatchOptions{})
	ok(t, err)
	is(t, db.Transact(ctx, func(txn *lh.Txn) error {
		ok(t, sell(ctx, txn, key))
		held, cancel := txn.WhileHeld(ctx)
		defer cancel()
		db.Close()
		<-held.Done()
		return nil
	}), lh.ErrInvalid)
	for began, buffer := time.Now(), make([]byte, 1<<20); ; time.Sleep(10 * time.Millisecond) {
		stacks := string(buffer[:runtime.Stack(buffer, true)])
		if !strings.Contains(stacks, "/go/leasehold.") && !strings.Contains(stacks, "google.golang.org/grpc") {
			return
		}
		if time.Since(began) > 30*time.Second {
			t.Fatal(stacks)
		}
	}
}

func TestTheGeneratedCodeIsTheGateways(t *testing.T) {
	ctx, _, _ := setUp(t)
	channel, err := grpc.NewClient(gateway, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithDisableServiceConfig())
	ok(t, err)
	defer func() { ok(t, channel.Close()) }()
	call, err := reflection.NewServerReflectionClient(channel).ServerReflectionInfo(ctx)
	ok(t, err)
	ours := protodesc.ToFileDescriptorProto(leaseholdv1.File_leasehold_v1_gateway_proto)
	byName := &reflection.ServerReflectionRequest_FileByFilename{FileByFilename: ours.GetName()}
	ok(t, call.Send(&reflection.ServerReflectionRequest{MessageRequest: byName}))
	answer, err := call.Recv()
	ok(t, err)
	theirs := &descriptorpb.FileDescriptorProto{}
	ok(t, proto.Unmarshal(answer.GetFileDescriptorResponse().GetFileDescriptorProto()[0], theirs))
	// Generators differ in whether a method without options has an empty set of them.
	for _, method := range append(ours.Service[0].Method, theirs.Service[0].Method...) {
		method.Options = nil
	}
	if theirs.SourceCodeInfo = nil; !proto.Equal(ours, theirs) {
		t.Fatal("gateway.proto has changed, so run go/generate")
	}
}
