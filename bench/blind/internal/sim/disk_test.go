package sim

import (
	"io/fs"
	"maps"
	"os"
	"slices"
	"syscall"

	"faultline/bench/blind/internal/disk"
)

const sector = 512

// crash is the panic that stops a node in the middle of its work.
type crash struct{}

// memoryDisk follows the strict model: a power loss may undo any unsynced sector or name.
type memoryDisk struct {
	names, durable map[string]*file
	pending        []func(map[string]*file)
	// crashIn counts down the operations before a crash. With namesOnly, appends don't count.
	crashIn   int
	namesOnly bool
	// failing is the kind of operation that fails half of the time: "read", "write" or "sync".
	failing string
}

type file struct {
	disk            *memoryDisk
	cached, durable []byte
	dirty           map[int]bool
}

func newDisk() *memoryDisk {
	return &memoryDisk{names: map[string]*file{}, durable: map[string]*file{}}
}

func (d *memoryDisk) begin(operation string) error {
	if d.crashIn > 0 && (!d.namesOnly || operation == "name") {
		if d.crashIn--; d.crashIn == 0 {
			panic(crash{})
		}
	}
	if d.failing == operation && draw(2) == 0 {
		return syscall.EIO
	}
	return nil
}

func (d *memoryDisk) change(edit func(map[string]*file)) {
	edit(d.names)
	d.pending = append(d.pending, edit)
}

func (d *memoryDisk) List() ([]string, error) { return slices.Sorted(maps.Keys(d.names)), nil }

func (d *memoryDisk) ReadFile(name string) ([]byte, error) {
	if d.names[name] == nil {
		return nil, fs.ErrNotExist
	}
	return slices.Clone(d.names[name].cached), d.begin("read")
}

func (d *memoryDisk) Create(name string, flag int) (disk.File, error) {
	d.begin("name")
	f := d.names[name]
	if f == nil {
		f = &file{disk: d, dirty: map[int]bool{}}
		d.change(func(names map[string]*file) { names[name] = f })
	} else if flag == os.O_EXCL {
		return nil, fs.ErrExist
	}
	f.cached = nil
	return f, nil
}

func (d *memoryDisk) Rename(from, to string) error {
	d.begin("name")
	f := d.names[from]
	d.change(func(names map[string]*file) { delete(names, from); names[to] = f })
	return nil
}

func (d *memoryDisk) Remove(name string) error {
	d.begin("name")
	d.change(func(names map[string]*file) { delete(names, name) })
	return nil
}

func (d *memoryDisk) SyncDir() error {
	d.begin("name")
	if err := d.begin("sync"); err != nil {
		return err
	}
	d.durable, d.pending = maps.Clone(d.names), nil
	return nil
}

func (d *memoryDisk) losePower() {
	for _, edit := range d.pending {
		if draw(2) == 0 {
			edit(d.durable)
		}
	}
	d.names, d.pending = maps.Clone(d.durable), nil
	for _, name := range slices.Sorted(maps.Keys(d.names)) {
		f := d.names[name]
		if draw(2) == 0 {
			f.writeBack(func() bool { return draw(2) == 0 })
		}
		f.cached = slices.Clone(f.durable)
		clear(f.dirty)
	}
}

// damage flips a bit in one file, or cuts off its end.
func (d *memoryDisk) damage() {
	names, _ := d.List()
	if len(names) == 0 {
		return
	}
	if f := d.names[names[draw(len(names))]]; len(f.cached) > 0 {
		if at := draw(len(f.cached)); draw(2) == 0 {
			f.cached[at] ^= 1 << draw(8)
		} else {
			f.cached = f.cached[:at]
		}
		f.durable = slices.Clone(f.cached)
	}
}

func (f *file) Close() error { return nil }

func (f *file) WriteAt(b []byte, offset int64) (int, error) {
	err := f.disk.begin("write")
	if err != nil {
		b = b[:draw(len(b)+1)]
	}
	end := int(offset) + len(b)
	f.cached = resize(f.cached, max(end, len(f.cached)))
	copy(f.cached[offset:], b)
	for at := int(offset) / sector; at*sector < end; at++ {
		f.dirty[at] = true
	}
	return len(b), err
}

// Sync marks sectors clean even if it fails, as Linux does.
func (f *file) Sync() error {
	err := f.disk.begin("sync")
	f.writeBack(func() bool { return err == nil })
	return err
}

func (f *file) writeBack(succeeds func() bool) {
	f.durable = resize(f.durable, len(f.cached))
	for _, at := range slices.Sorted(maps.Keys(f.dirty)) {
		if from := at * sector; from < len(f.cached) && succeeds() {
			copy(f.durable[from:], f.cached[from:min(from+sector, len(f.cached))])
		}
	}
	clear(f.dirty)
}

func resize(b []byte, size int) []byte {
	return append(b, make([]byte, max(0, size-len(b)))...)[:size]
}
