package main

import (
	"bufio"
	"encoding/json"
	"io"
	"log"
	"math"
	"os"
	"path/filepath"
	"unsafe"
)

// The kinds and flags of recorder.cpp, and the statuses of pagepool.h.
const (
	read = iota + 1
	write
	writeIf
	fetchAdd
	readRange = iota + 3
	writeRange
	compareSwap
	fetchOr
	fetchMin
	fetchMax
)
const (
	renew = iota + 32
	stall
	regionRound
	regionBreach
	seal
	drop
	checkpoint
	verify
	restore
	flush
	countWritten
)
const (
	flagInDoubt = 1 << iota
	flagResolvable
	flagGarbled
	flagAsync
	flagSweep
	flagBulk
	flagBatch
	flagRestored
	flagUnversioned // Its interface does not tell the version.
	flagBlind       // Nor, this time, what it found.
	flagSole
	flagMustServe
	flagPatient
)
const (
	statusOK = iota
	statusConflict
	statusRetry
	statusUnavailable
	statusInDoubt
	statusLeaseExpired
	statusLost
	statusCorrupt
	statusNoRegion
	statusNoSpace = 11
	statusFenced  = 14
	statusSealed  = 15
)
const (
	pages = 32768
	words = 2
	cells = 6
	never = math.MaxInt64
)

var kindNames = map[uint64]string{read: "read", write: "write", writeIf: "write_if", fetchAdd: "fetch_add",
	readRange: "read_range", writeRange: "write_range", compareSwap: "compare_swap", fetchOr: "fetch_or",
	fetchMin: "fetch_min", fetchMax: "fetch_max", seal: "seal", drop: "drop", checkpoint: "checkpoint",
	verify: "verify", restore: "restore", renew: "renew", flush: "flush",
	countWritten: "count_written"}
var statusNames = []string{"ok", "conflict", "retry", "unavailable", "in_doubt", "lease_expired", "lost", "corrupt",
	"no_region", "exists", "out_of_range", "no_space", "invalid", "denied", "fenced", "sealed", "ambiguous", "interrupted", "in_flight"}

// A record is one call. Ret is 0 if its process was killed first. Page has the region's serial in its top half.
// An access works on the cells from First to before End.
type record struct {
	Kind, Client, ID, Attempt, Page, Operand, Burst uint64
	Call, Timeout                                   int64
	Status, Flags, Version, First, End              uint64
	Expected                                        [words]uint64
	Found                                           [cells]uint64
	Host                                            uint64
	Ret                                             int64
}

func (r *record) process() uint64 { return r.Client >> 40 }
func (r *record) region() uint64  { return r.Page >> 32 }
func (r *record) isAccess() bool  { return r.Kind <= fetchMax }
func (r *record) reads() bool     { return r.Kind == read || r.Kind == readRange }
func (r *record) restored() bool  { return r.Flags&flagRestored != 0 }
func (r *record) answered() bool  { return r.Ret != 0 && r.Status <= statusConflict }

// versioned is whether it was answered, and with a version.
func (r *record) versioned() bool { return r.answered() && r.Flags&flagUnversioned == 0 }

// shows is whether an answer says what the cells held.
func (r *record) shows() bool {
	return r.Kind != write && r.Kind != writeIf && r.Kind != writeRange && r.Flags&flagBlind == 0
}

// An op is one request with all its resubmissions. It has the first one's Call and the last one's result.
type op struct {
	record
	submitted int64  // By then the library had it in the page's queue.
	lastCall  int64  // When it was last run.
	low, high uint64 // For a write in doubt: the versions that it may have made.
	why       string // The promise that set high.
}

func (o *op) changed() bool { return !o.reads() && o.Ret != 0 && o.Status == statusOK }
func (o *op) inDoubt() bool {
	return !o.reads() && !o.answered() && (o.Ret == 0 || o.Flags&flagInDoubt != 0)
}

// before is the version that an answered op found.
func (o *op) before() uint64 {
	if o.changed() {
		return o.Version - 1
	}
	return o.Version
}

type event struct {
	T, Began, Ms int64
	What, Text   string
	Shape        string
	Host         uint64
	Statuses     []string
	Ranges       [][2]uint64
}

func must(err error) {
	if err != nil {
		log.Print(err)
		os.Exit(2)
	}
}

func loadRecords(folder string) (all []*record) {
	names, _ := filepath.Glob(filepath.Join(folder, "*.ops"))
	for _, name := range names {
		file, err := os.Open(name)
		must(err)
		// A kill can leave a few blank records. A whole block of them is the end.
		for used := true; used; {
			block := new([4096]record)
			if _, err := io.ReadFull(file, (*[unsafe.Sizeof(*block)]byte)(unsafe.Pointer(block))[:]); err != nil {
				break
			}
			used = false
			for i := range block {
				if block[i].Kind != 0 {
					all, used = append(all, &block[i]), true
				}
			}
		}
		file.Close()
	}
	return all
}

func loadEvents(folder string) (all []event) {
	file, err := os.Open(filepath.Join(folder, "events.jsonl"))
	must(err)
	defer file.Close()
	for decoder := json.NewDecoder(bufio.NewReader(file)); decoder.More(); {
		var e event
		must(decoder.Decode(&e))
		all = append(all, e)
	}
	return all
}

// opsByPage counts a read of a restored region as a read of the saved one, made during its checkpoint.
func opsByPage(records []*record) map[uint64][]*op {
	byPage, doubts, checkpoints := map[uint64][]*op{}, map[uint64]*op{}, map[uint64]*record{}
	for _, r := range records {
		if r.Kind == checkpoint {
			checkpoints[r.ID] = r
		}
	}
	for _, r := range records {
		if !r.isAccess() {
			continue
		}
		o := doubts[r.ID]
		if o == nil {
			o = &op{record: *r, submitted: r.Ret, high: never}
			if r.Ret == 0 {
				o.submitted = never
			}
			byPage[r.Page] = append(byPage[r.Page], o)
		} else {
			call := o.Call
			o.record = *r
			o.Call = call
		}
		o.lastCall = r.Call
		if r.restored() && r.answered() {
			o.Call, o.Ret = checkpoints[r.Burst].Call, checkpoints[r.Burst].Ret
		}
		if o.inDoubt() {
			doubts[r.ID] = o
		} else {
			delete(doubts, r.ID)
		}
	}
	return byPage
}

// valueOf is what the write with this id puts in a cell.
func valueOf(id, cell uint64) uint64 {
	if cell >= words {
		return id
	}
	x := id*8 + cell
	x = (x ^ x>>31) * 0x9e3779b97f4a7c15
	return x ^ x>>29
}
