package queue

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"faultline/bench/blind/internal/bug"
	"faultline/bench/blind/internal/codec"
	"faultline/bench/blind/internal/disk"
)

const (
	freshPrefix     = "segment-"
	compactedPrefix = "compacted-"
	cursorsPrefix   = "cursors-"
	// minSparse is how many segments must be over half consumed before they are compacted.
	minSparse = 2
)

// segment is a file of messages, which is never changed. It is named after the checkpoint that wrote it.
type segment struct {
	name     string
	messages int
}

func fileName(prefix string, checkpoint uint64) string {
	return fmt.Sprintf("%s%012d", prefix, checkpoint)
}

// Save writes the files, and returns their index. Until that is durable, the last checkpoint's files must stay.
func (b *broker) Save(checkpoint uint64) ([]byte, error) {
	live, total := map[string]int{}, 0
	for _, q := range b.queues {
		for _, m := range q.messages {
			live[m.segment]++
			total++
		}
	}
	b.segments = slices.DeleteFunc(b.segments, func(s segment) bool { return live[s.name] == 0 })
	if err := b.compact(checkpoint, live); err != nil {
		return nil, err
	}
	if live[""] > 0 {
		if err := b.writeSegment(fileName(freshPrefix, checkpoint), []string{""}, true); err != nil {
			return nil, err
		}
	}
	if err := b.writeCursors(checkpoint); err != nil {
		return nil, err
	}
	w := codec.Writer{}.Uint(checkpoint, uint64(total)).String(b.cursors).Len(len(b.segments))
	for _, s := range b.segments {
		w = w.String(s.name).Uint(uint64(s.messages))
	}
	return w, nil
}

func (b *broker) compact(checkpoint uint64, live map[string]int) error {
	var sparse []string
	for _, s := range b.segments {
		if 2*live[s.name] < s.messages {
			sparse = append(sparse, s.name)
		}
	}
	if len(sparse) < minSparse {
		return nil
	}
	b.env.Logf("compacting %d segments", len(sparse))
	b.segments = slices.DeleteFunc(b.segments, func(s segment) bool { return slices.Contains(sparse, s.name) })
	err := b.writeSegment(fileName(compactedPrefix, checkpoint), sparse, !bug.CompactionNotSynced.On())
	if err != nil && bug.CompactionErrorIgnored.On() {
		b.env.Logf("compaction failed: %v", err)
		return nil
	}
	if bug.CompactionDeletesFirst.On() && err == nil {
		for _, name := range sparse {
			b.env.FS.Remove(name)
		}
	}
	return err
}

// writeSegment moves the messages of the given segments to a new one.
func (b *broker) writeSegment(name string, from []string, sync bool) error {
	var records [][]byte
	for _, key := range b.names() {
		for i := range b.queues[key].messages {
			if m := &b.queues[key].messages[i]; slices.Contains(from, m.segment) {
				m.segment = name
				records = append(records, codec.Writer{}.String(key).Uint(m.offset).String(m.value))
			}
		}
	}
	if err := disk.WriteRecords(b.env.FS, name, records, sync); err != nil {
		return err
	}
	b.segments = append(b.segments, segment{name, len(records)})
	return nil
}

func (b *broker) writeCursors(checkpoint uint64) error {
	w := codec.Writer{}.Uint(checkpoint).Len(len(b.queues))
	for _, key := range b.names() {
		q := b.queues[key]
		floor := q.floor
		if bug.CursorSavesReadPosition.On() {
			floor = max(floor, q.delivered)
		}
		w = w.String(key).Uint(q.last, floor).Uints(q.acknowledged())
	}
	b.cursors = fileName(cursorsPrefix, checkpoint)
	err := disk.WriteRecords(b.env.FS, b.cursors, [][]byte{w}, true)
	if bug.CursorsReplacedFirst.On() && err == nil {
		written := b.cursors
		b.cursors = cursorsPrefix + "current"
		return b.env.FS.Rename(written, b.cursors)
	}
	return err
}

// Saved deletes the files that the checkpoint does not name.
func (b *broker) Saved() error {
	names, err := b.env.FS.List()
	for _, name := range names {
		if (isSegment(name) && !b.holds(name)) || (strings.HasPrefix(name, cursorsPrefix) && name != b.cursors) {
			err = errors.Join(err, b.env.FS.Remove(name))
		}
	}
	return err
}

func isSegment(name string) bool {
	return strings.HasPrefix(name, freshPrefix) || strings.HasPrefix(name, compactedPrefix)
}

func (b *broker) holds(name string) bool {
	return slices.ContainsFunc(b.segments, func(s segment) bool { return s.name == name })
}

func (b *broker) Load(index []byte) error {
	in := codec.NewReader(index)
	checkpoint, total := in.Uint(), int(in.Uint())
	b.cursors = in.String()
	acknowledged, err := b.loadCursors(checkpoint)
	if err != nil {
		return err
	}
	for range in.Len() {
		if err := b.loadSegment(segment{in.String(), int(in.Uint())}, acknowledged); err != nil {
			return err
		}
	}
	if bug.UnlistedSegmentAdopted.On() {
		b.adopt(fileName(freshPrefix, checkpoint+1))
	}
	byOffset := func(a, b message) int { return cmp.Compare(a.offset, b.offset) }
	for _, q := range b.queues {
		if !slices.IsSortedFunc(q.messages, byOffset) && !bug.RecoveryInFileOrder.Fires() {
			slices.SortFunc(q.messages, byOffset)
		}
		total -= len(q.messages)
	}
	if total != 0 { // Only for the score: these bugs have changed what recovery finds.
		bug.CursorSavesReadPosition.Fires()
		bug.CompactionErrorIgnored.Fires()
		bug.DamagedSegmentTruncated.Fires()
	}
	return nil
}

func (b *broker) loadCursors(checkpoint uint64) (acknowledged map[string][]uint64, err error) {
	records, err := b.read(b.cursors, 1)
	if err != nil {
		return nil, err
	}
	in, acknowledged := codec.NewReader(records[0]), map[string][]uint64{}
	if in.Uint() != checkpoint {
		bug.CursorsReplacedFirst.Fires()
	}
	for range in.Len() {
		key := in.String()
		b.queues[key] = &queue{last: in.Uint(), floor: in.Uint()}
		acknowledged[key] = in.Uints()
	}
	return acknowledged, nil
}

func (b *broker) loadSegment(s segment, acknowledged map[string][]uint64) error {
	records, err := b.read(s.name, s.messages)
	switch missing, damaged := errors.Is(err, fs.ErrNotExist), errors.Is(err, disk.ErrNoState); {
	case missing && bug.CompactionDeletesFirst.Fires():
		b.env.Logf("skipping a segment: %v", err)
		return nil
	case damaged && bug.DamagedSegmentTruncated.On():
		b.env.Logf("truncating a segment: %v", err)
	case missing:
		bug.InstallDeletesSegmentsFirst.Fires()
		return err
	case err != nil:
		if damaged && strings.HasPrefix(s.name, compactedPrefix) {
			bug.CompactionNotSynced.Fires()
		}
		return err
	}
	b.segments = append(b.segments, s)
	for _, record := range records {
		in := codec.NewReader(record)
		key, m := in.String(), message{offset: in.Uint(), value: in.String(), segment: s.name}
		if q := b.queue(key); m.offset > q.floor && !slices.Contains(acknowledged[key], m.offset) {
			q.messages = append(q.messages, m)
		}
	}
	return nil
}

// read returns the valid records, and disk.ErrNoState if they are too few.
func (b *broker) read(name string, expected int) ([][]byte, error) {
	records, err := disk.ReadRecords(b.env.FS, name)
	if err == nil && len(records) != expected {
		err = fmt.Errorf("%s is damaged: %w", name, disk.ErrNoState)
	}
	return records, err
}

func (b *broker) adopt(name string) {
	records, _ := disk.ReadRecords(b.env.FS, name)
	for _, record := range records {
		in := codec.NewReader(record)
		if q, offset := b.queue(in.String()), in.Uint(); offset > q.last && bug.UnlistedSegmentAdopted.Fires() {
			q.last, q.messages = offset, append(q.messages, message{offset: offset, value: in.String()})
		}
	}
}
