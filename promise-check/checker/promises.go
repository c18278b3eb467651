package main

import (
	"sort"
	"strings"
	"time"
)

const (
	hostLease = int64(5 * time.Second)
	// On a shared machine one thread can wait for a core while the recorder's stall watcher does not.
	deadlineSlack = int64(100 * time.Millisecond)
	// A lease has 3.5 s left at worst, and a dead link takes 1.5 s to replace.
	leastHindrance = int64(2 * time.Second)
)

// checkCalls checks each call by itself: its status, its bytes and its deadline.
func (c *checker) checkCalls(records []*record, guests map[uint64]bool) {
	stalls, swept, lapsed := map[uint64][]*record{}, 0, map[uint64]bool{}
	for _, r := range records {
		if r.Kind == stall {
			stalls[r.process()] = append(stalls[r.process()], r)
		}
	}
	for _, r := range records {
		switch {
		case r.Kind == regionRound:
			c.count("regions_recreated")
		case r.Kind == regionBreach:
			c.breach("regions: %s", []string{"", "a dropped region was read", "a new region was not zeros",
				"a write was not read back", "every part was restored, but not the whole",
				"C26 a rerun changed the result of a request that had landed"}[r.Status])
		}
		if !r.isAccess() || r.Ret == 0 {
			continue
		}
		o := &op{record: *r}
		c.count("calls")
		if guests[r.process()] {
			c.count("calls_by_guests")
		}
		c.count("status_" + statusNames[r.Status])
		if r.Attempt > 0 && r.answered() {
			c.count("doubts_resolved")
		}
		if r.Attempt > 0 && r.Flags&flagBulk != 0 && r.Status == statusInDoubt && r.Flags&flagResolvable == 0 {
			c.count("doubts_forgotten_in_floods")
		}
		doubt := r.Flags&flagInDoubt != 0
		if r.Flags&flagMustServe != 0 && r.Status != statusOK && !c.allows(r.Status) {
			c.breach("K51 not served without a directory: %v", o)
		}
		if r.Flags&flagPatient != 0 {
			c.count("patient_calls")
			c.most("max_patient_wait_ms", (r.Ret-r.Call)/1e6)
			// After another failure, its batch's later writes give `retry`.
			excused := r.Status == statusRetry && (len(c.allowed) > 0 || lapsed[r.Burst])
			if lapsed[r.Burst] = lapsed[r.Burst] || r.Status == statusLeaseExpired; !r.answered() &&
				r.Status != statusLeaseExpired && !c.allows(r.Status) && !excused {
				c.breach("C2 a job with a timeout of a minute saw a failure: %v", o)
			}
		}
		if r.Flags&flagSweep != 0 && r.Status == statusLost && c.allows(statusLost) {
			swept++
		}
		if r.Status > statusLeaseExpired && r.Status != statusFenced && r.Status != statusSealed &&
			r.Status != statusNoRegion && !c.allows(r.Status) {
			c.breach("P2/P6 status: %v", o)
		} else if (doubt && (r.Status < statusInDoubt || r.Status == statusSealed)) || (!doubt && r.Status == statusInDoubt) {
			c.breach("status and flag disagree: %v", o)
		} else if r.Flags&flagGarbled != 0 {
			c.breach("P1 garbled page: %v", o)
		} else if r.Flags&flagSweep != 0 && r.Status == statusOK {
			swept++
		}
		// A flood's calls are logged long before the library gets to them, and a tiny timeout is below the noise.
		late := r.Ret - r.Call - r.Timeout
		if r.Flags&flagBulk != 0 || r.Timeout < int64(100*time.Millisecond) {
			continue
		}
		c.count("deadlines_checked")
		if late <= 0 {
			continue
		}
		c.count("deadlines_passed")
		for _, s := range stalls[r.process()] {
			if s.Call < r.Ret && s.Ret > r.Call+r.Timeout*9/10 {
				late -= s.Ret - s.Call
			}
		}
		if late > 0 {
			c.count("deadlines_passed_without_a_stall")
			c.most("max_late_us", late/1000)
		}
		if late > deadlineSlack {
			c.breach("P5 deadline: %d ms late: %v", late/1e6, o)
		}
	}
	c.figures["pages_swept"] = int64(swept)
	if swept != pages {
		c.breach("P2/healing: the final sweep read %d of %d pages", swept, pages)
	}
}

// checkLeases checks that a host is refused from the end of its lease until it renews, and after a fence.
func (c *checker) checkLeases(records []*record, events []event, regions lives) {
	lapses, renewals, fences := map[uint64][]int64{}, map[uint64][]*record{}, map[uint64]int64{}
	for _, e := range events {
		if strings.HasPrefix(e.What, "host_long") {
			lapses[e.Host] = append(lapses[e.Host], e.Began+hostLease)
		} else if e.What == "host_fence" {
			fences[e.Host] = e.T
		}
	}
	for _, r := range records {
		if r.Kind == renew {
			renewals[r.process()] = append(renewals[r.process()], r)
		}
	}
	// A refusal that overlaps a renewal says nothing of what comes after it.
	refused := map[uint64][]*record{}
	for host, times := range lapses {
		for _, t := range times {
			refused[host] = append(refused[host], &record{Call: t, Ret: t})
		}
	}
	newest := map[uint64]int64{}
	for _, r := range records {
		if host := r.process(); r.isAccess() && r.Status == statusLeaseExpired && r.Ret > newest[host]+1e8 {
			refused[host], newest[host] = append(refused[host], r), r.Ret
		}
	}
	type span struct{ from, to int64 }
	shut := map[uint64][]span{}
	for host, list := range refused {
		for _, r := range list {
			s := span{r.Ret, never}
			for _, renewal := range renewals[host] {
				if renewal.Ret > r.Call && renewal.Call < s.to {
					s.to = renewal.Call
				}
			}
			shut[host] = append(shut[host], s)
		}
	}
	for _, r := range records {
		if !r.isAccess() || r.Ret == 0 {
			continue
		}
		for _, s := range shut[r.process()] {
			if s.from < r.Call && r.Ret < s.to {
				c.count("calls_past_lease")
				if r.Status != statusLeaseExpired && r.Status != statusFenced && r.Status != statusNoRegion {
					// Apart, since a client whose clock stood still may do the first two.
					if !r.answered() {
						c.breach("P4 failed past its lease, but not with lease_expired: %v", &op{record: *r})
					} else if r.reads() && r.Call > regions.of(r).sealed {
						c.breach("P4 a sealed page was read past its lease: %v", &op{record: *r})
					} else {
						c.breach("P4 not refused past its lease: %v", &op{record: *r})
					}
				}
				break
			}
		}
		if t, fenced := fences[r.process()]; fenced && r.Call > t && !r.reads() {
			c.count("writes_after_fence")
			if r.Status == statusOK {
				c.breach("fence: a later write was acknowledged: %v", &op{record: *r})
			}
		} else if fenced && r.Call > t && r.Call > regions.of(r).sealed {
			c.count("sealed_reads_after_fence")
			if r.Status == statusOK {
				c.breach("fence: a sealed region was read later: %v", &op{record: *r})
			}
		}
	}
}

// checkCauses checks that no host is fenced unless the nemesis asked, and that none loses its lease unless it, its
// machine or its agent was hindered for much of one. So a guest must not pay for its neighbour.
func (c *checker) checkCauses(records []*record, events []event) {
	hindered, fenced := map[uint64][][2]int64{}, map[uint64]bool{}
	for _, e := range events {
		if e.What == "hindered" {
			hindered[e.Host] = append(hindered[e.Host], [2]int64{e.Began, e.T})
		}
		fenced[e.Host] = fenced[e.Host] || e.What == "fence_asked"
	}
	var calls []*record
	for _, r := range records {
		if r.Kind == stall && r.Ret-r.Call > 1e8 {
			hindered[r.process()] = append(hindered[r.process()], [2]int64{r.Call, r.Ret})
		} else if r.Ret != 0 && (r.Kind == renew || r.Status == statusLeaseExpired || r.Status == statusFenced) {
			calls = append(calls, r)
		}
	}
	sort.SliceStable(calls, func(i, j int) bool { return calls[i].Ret < calls[j].Ret })
	lapsed, renewed := map[uint64]bool{}, map[uint64]int64{}
	for _, r := range calls {
		host := r.process()
		switch {
		case fenced[host]:
		case r.Status == statusFenced:
			c.breach("fenced, though nobody asked: %v", &op{record: *r})
		case r.Kind == renew && r.Status == statusOK:
			lapsed[host], renewed[host] = false, r.Ret
		case r.Status == statusLeaseExpired && !lapsed[host] && r.Call > renewed[host]:
			lapsed[host] = true
			c.count("leases_lapsed")
			// An idle host notices late, but not by more than the flood's rest.
			from, total := r.Ret-hostLease-2e9, int64(0)
			for _, span := range hindered[host] {
				if span[0] < r.Ret && span[1] > from {
					total += span[1] - span[0]
				}
			}
			if total < leastHindrance {
				c.breach("a lease lapsed after only %d ms of trouble: %v", total/1e6, &op{record: *r})
			}
		}
	}
}

// boundDoubts works out which versions each write in doubt may have made, given the promises on order, leases
// and fences. It also checks the order and the versions of acknowledged writes.
func (c *checker) boundDoubts(ops []*op, shutOuts []event) {
	makers, bursts := map[uint64]*op{}, map[uint64]*op{}
	sort.SliceStable(ops, func(i, j int) bool { return ops[i].ID < ops[j].ID })
	for _, o := range ops {
		if !o.changed() || !o.versioned() {
			continue
		}
		if other := makers[o.Version]; other != nil {
			c.breach("P3 two writes made one version: %v AND %v", other, o)
		}
		if earlier := bursts[o.Burst]; o.Burst != 0 && earlier != nil {
			c.count("ordered_pairs")
			if earlier.Version >= o.Version && c.metCorrupt[o.Burst] {
				c.breach("order of submission, after its batch met a corrupt page: %v AND %v", earlier, o)
			} else if earlier.Version >= o.Version {
				c.breach("order of submission: %v AND %v", earlier, o)
			}
		}
		makers[o.Version], bursts[o.Burst] = o, o
	}
	for _, d := range ops {
		if !d.inDoubt() {
			continue
		}
		c.count("doubts_left_open")
		// Running it again after a renewal sends it anew, and so does running another write of its batch.
		lastCall := d.lastCall
		for _, o := range ops {
			if d.Burst != 0 && o.Burst == d.Burst && o.lastCall > lastCall {
				lastCall = o.lastCall
			}
		}
		end, cause := int64(never), ""
		for _, e := range shutOuts {
			if e.Host == d.process() && e.T < end && (e.What == "host_fence" || (d.Call < e.Began+hostLease && lastCall < e.T)) {
				end, cause = e.T, e.What
			}
		}
		for _, f := range c.flushes {
			if f.process() == d.process() && d.Ret != 0 && f.Call > d.Ret && f.Ret < end {
				end, cause = f.Ret, "flush"
			}
		}
		if cause != "" {
			c.count("doubts_shut_out")
		}
		for _, o := range ops {
			if !o.versioned() {
				continue
			}
			own := o.Client == d.Client && !o.reads()
			together := own && d.Burst != 0 && o.Burst == d.Burst && !c.metCorrupt[d.Burst]
			if (o.Ret < d.Call || (together && o.ID < d.ID)) && o.Version >= d.low {
				d.low = o.Version + 1
			}
			if o.before() < d.high && own && !c.metCorrupt[d.Burst] && (o.Call > d.submitted || (together && o.ID > d.ID)) {
				d.high, d.why = o.before(), "abandoned"
			} else if o.before() < d.high && o.Call > end {
				d.high, d.why = o.before(), cause
			}
		}
	}
}
