package leasehold

// Renews the leases whose own echoes are held up, behind large messages or on a connection that a cut has left stuck.
// A detour is a new connection whose KeepAlive streams name those members.
//
// Invariant: an echo names only the streams that are open as it leaves.

import (
	"context"
	"maps"
	"slices"
	"time"

	pb "leasehold.example/leasehold.git/go/leaseholdv1"
)

const (
	betweenLooks = 250 * time.Millisecond
	// How long a detour lasts while no member relies on it.
	detourPatience = 3 * time.Second
	// A proxy may send each stream to another gateway.
	detourStreams = 4
)

// departures has when each message of a stream left, but for the first so many that are forgotten.
type departures struct {
	times     []time.Time
	forgotten uint64
}

func (d *departures) add() { d.times = append(d.times, time.Now()) }

// confirm forgets those before the last that the gateway has received, and returns when that one left.
func (d *departures) confirm(received uint64) time.Time {
	for ; d.forgotten+1 < received && len(d.times) > 1; d.forgotten++ {
		d.times = d.times[1:]
	}
	return d.times[0]
}

func (p *pool) join(member *stream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.joined++
	member.number, p.members[p.joined] = p.joined, member
	if !p.isLooking {
		p.isLooking = true
		go p.lookAfterMembers()
	}
}

func (p *pool) lookAfterMembers() {
	for {
		time.Sleep(betweenLooks)
		p.mu.Lock()
		members := slices.Collect(maps.Values(p.members))
		p.isLooking = len(members) > 0
		p.mu.Unlock()
		if len(members) == 0 {
			return
		}
		longest, unhelped := map[*connection]time.Duration{}, map[string]*endpoint{}
		for _, member := range members {
			member.mu.Lock()
			longest[member.at] = max(longest[member.at], member.lease)
			if member.isStuck() && !member.hasKeeper() {
				// Its name may have other gateways too.
				unhelped[member.at.socket.Load().RemoteAddr().String()] = member.at.endpoint
			}
			member.mu.Unlock()
		}
		for at, lease := range longest {
			outlastCut(at.socket.Load(), lease)
		}
		for peer, to := range unhelped {
			go p.detour(to, peer)
		}
	}
}

func (p *pool) detour(to *endpoint, peer string) {
	at, err := connect(to, peer)
	if err != nil {
		return
	}
	end := time.AfterFunc(detourPatience, func() { _ = at.channel.Close() })
	for range detourStreams {
		go p.keepAlive(at, end)
	}
}

func (p *pool) keepAlive(at *connection, end *time.Timer) {
	call, err := at.KeepAlive(context.Background())
	sent, echo := &departures{}, &pb.GroupEcho{Group: p.group}
	for err == nil {
		echo.Elsewhere = p.stuckMembers()
		sent.add()
		// Recv gives its error too.
		_ = call.Send(echo)
		var ping *pb.GroupPing
		ping, err = call.Recv()
		for number, lease := range ping.GetLeases() {
			p.mu.Lock()
			member := p.members[number]
			p.mu.Unlock()
			if member != nil && member.takeFromDetour(lease, sent) {
				end.Reset(detourPatience)
			}
		}
		echo = &pb.GroupEcho{Pong: ping.GetNumber()}
	}
}

func (p *pool) stuckMembers() (numbers []uint64) {
	p.mu.Lock()
	members := slices.Collect(maps.Values(p.members))
	p.mu.Unlock()
	for _, member := range members {
		member.mu.Lock()
		if member.isStuck() {
			numbers = append(numbers, member.number)
		}
		member.mu.Unlock()
	}
	return numbers
}

// isStuck needs stream.mu held. A transaction cannot go on without its own connection, so it is given up once that has
// brought nothing for two leases. Pings that come show that TCP works both ways, however slowly.
func (s *stream) isStuck() bool {
	if s.last != nil || s.failure != nil || len(s.sent.times) == 0 {
		return false
	}
	unconfirmed := time.Since(s.sent.times[0])
	return unconfirmed > s.lease/2 && min(unconfirmed, time.Since(s.heardAt)) < 2*s.lease && unconfirmed < s.lease+maxLease
}

// hasKeeper needs stream.mu held. A detour pings every fifth of a lease, and at least every second.
func (s *stream) hasKeeper() bool {
	return time.Since(s.keptAt) < min(s.lease/3, 1500*time.Millisecond)
}

// takeFromDetour says whether the stream relies on that detour. It stays with the first, so that the others end.
func (s *stream) takeFromDetour(lease *pb.Lease, sent *departures) bool {
	s.noteLease(lease, sent)
	s.signal()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isStuck() || (s.keeper != sent && s.hasKeeper()) {
		return false
	}
	s.keeper, s.keptAt = sent, time.Now()
	return true
}
