package leasehold

import (
	"cmp"
	"context"
	"time"

	pb "leasehold.example/leasehold.git/go/leaseholdv1"
)

// Snapshot is the committed state at one timestamp. It has a transaction's reads, and takes one call at a time.
type Snapshot struct {
	reader
	Timestamp Timestamp
	// Cluster is the one that issued the timestamp. Save the two together.
	Cluster string
}

// At says which snapshot to open. The zero value is now.
type At struct{ snapshot *pb.Snapshot }

// Now is the latest committed state.
func Now() At { return At{} }

// AtTimestamp is the state right after the commits up to a timestamp. A restored cluster takes it only while the client has a
// snapshot open there.
func AtTimestamp(timestamp Timestamp) At { return AtTimestampOf(timestamp, "") }

// AtTimestampOf is the same on any cluster, since it names the one that issued the timestamp.
func AtTimestampOf(timestamp Timestamp, cluster string) At {
	return At{&pb.Snapshot{At: &pb.Snapshot_Timestamp{Timestamp: uint64(timestamp)}, Cluster: cluster}}
}

// AtTime is the state at a time by the cluster's clock.
func AtTime(when time.Time) At {
	return At{&pb.Snapshot{At: &pb.Snapshot_UnixMs{UnixMs: uint64(max(when.UnixMilli(), 0))}}}
}

// AtName is a snapshot that has been kept.
func AtName(name string) At { return At{&pb.Snapshot{At: &pb.Snapshot_Name{Name: name}}} }

// NamedSnapshot is one that the cluster keeps.
type NamedSnapshot struct {
	Name      string
	Timestamp Timestamp
	// Left is for how much longer it is kept.
	Age, Left time.Duration
	// Lost means that its history has been given up.
	Lost bool
}

// Snapshot calls read once. The state stays readable until that returns.
func (c *Client) Snapshot(ctx context.Context, at At, read func(*Snapshot) error) error {
	call := &pb.Snapshot{At: at.snapshot.GetAt()}
	call.Cluster = c.clusterOf(call.GetTimestamp(), at.snapshot.GetCluster())
	if err := cmp.Or(checkText("a name", call.GetName()), checkText("a cluster", call.Cluster)); err != nil {
		return err
	}
	// It has no locks, so a pause need not end it.
	return c.Transact(ctx, func(txn *Txn) error {
		answer, err := txn.call(ctx, &pb.Request{Call: &pb.Request_Snapshot{Snapshot: call}})
		if err != nil {
			return err
		}
		snapshot := &Snapshot{txn.reader, Timestamp(answer.GetStartTs()), answer.Cluster}
		c.snapshots.Store(snapshot, issued{answer.GetStartTs(), answer.Cluster})
		defer c.snapshots.Delete(snapshot)
		return read(snapshot)
	}, Lease(maxLease), onlyReads)
}

type issued struct {
	timestamp uint64
	cluster   string
}

// clusterOf says where a timestamp is from, if the application has said so or has a snapshot open there.
func (c *Client) clusterOf(timestamp uint64, given string) string {
	if given == "" && timestamp != 0 {
		for _, open := range c.snapshots.Range {
			if open := open.(issued); open.timestamp == timestamp {
				return open.cluster
			}
		}
	}
	return given
}

// Keep has the cluster keep it under a name, for up to 30 days.
func (s *Snapshot) Keep(ctx context.Context, name string, length time.Duration) error {
	ms, err := millis("the time to keep", length, 0)
	if err = cmp.Or(err, checkText("a name", name)); err == nil {
		_, err = s.t.call(ctx, &pb.Request{Call: &pb.Request_Keep{Keep: &pb.Keep{Name: name, KeepMs: new(uint64(ms))}}})
	}
	return err
}

// Snapshots lists those that have been given a name.
func (c *Client) Snapshots(ctx context.Context) (named []NamedSnapshot, _ error) {
	answer, err := ask(ctx, c.calls, &pb.Empty{}, (*connection).ListSnapshots, nil)
	for _, one := range answer.GetSnapshots() {
		named = append(named, NamedSnapshot{one.Name, Timestamp(one.Timestamp), duration(one.AgeMs), duration(one.LeftMs), one.Lost})
	}
	return named, err
}

// DropSnapshot says whether there was one of that name.
func (c *Client) DropSnapshot(ctx context.Context, name string) (bool, error) {
	listed, err := ask(ctx, c.calls, &pb.Empty{}, (*connection).ListSnapshots, nil)
	for _, one := range listed.GetSnapshots() {
		if one.Name == name {
			// With these, a copy that a gateway completes late undoes no later Keep.
			request := &pb.DropSnapshotRequest{Name: name, Timestamp: &one.Timestamp, Heard: listed.Heard}
			answer, err := ask(ctx, c.calls, request, (*connection).DropSnapshot, nil)
			return answer.GetExisted(), err
		}
	}
	return false, err
}
