package disk

import "os"

// WriteRecords creates a file of checksummed records. Its name is durable after the next Checkpoint.
func WriteRecords(fs FS, name string, records [][]byte, sync bool) error {
	file, err := fs.Create(name, os.O_TRUNC)
	if err != nil {
		return err
	}
	defer file.Close()
	return writeAt(file, frameAll(records), 0, sync)
}

// ReadRecords returns a file's records, up to the first that is damaged.
func ReadRecords(fs FS, name string) ([][]byte, error) {
	raw, err := fs.ReadFile(name)
	records, _ := unframe(raw)
	return records, err
}
