// Package codec encodes the integers and byte strings of records and messages.
package codec

import "encoding/binary"

// Writer is an encoding under construction.
type Writer []byte

func (w Writer) Uint(values ...uint64) Writer {
	for _, value := range values {
		w = binary.AppendUvarint(w, value)
	}
	return w
}

func (w Writer) Len(n int) Writer       { return w.Uint(uint64(n)) }
func (w Writer) Bytes(b []byte) Writer  { return append(w.Len(len(b)), b...) }
func (w Writer) String(s string) Writer { return append(w.Len(len(s)), s...) }

func (w Writer) Strings(items []string) Writer {
	w = w.Len(len(items))
	for _, item := range items {
		w = w.String(item)
	}
	return w
}

func (w Writer) Uints(values []uint64) Writer { return w.Len(len(values)).Uint(values...) }

// Reader decodes what a Writer encoded. Past the end of its input it returns zero values.
type Reader struct{ rest []byte }

func NewReader(b []byte) *Reader { return &Reader{b} }

func (r *Reader) Uint() uint64 {
	value, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.rest = nil
		return 0
	}
	r.rest = r.rest[size:]
	return value
}

// Uints returns nil for an empty list.
func (r *Reader) Uints() (values []uint64) {
	for range r.Len() {
		values = append(values, r.Uint())
	}
	return values
}

// Len reads a count of items that take at least one byte each.
func (r *Reader) Len() int {
	n := r.Uint()
	return int(min(n, uint64(len(r.rest))))
}

func (r *Reader) Bytes() []byte {
	n := r.Len()
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

func (r *Reader) String() string { return string(r.Bytes()) }

func (r *Reader) Strings() []string {
	items := make([]string, r.Len())
	for i := range items {
		items[i] = r.String()
	}
	return items
}
