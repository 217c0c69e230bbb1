package disk_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// Root may write anything, so this asks how the file was opened.
func TestAFolderForReadingOpensNoFileForWriting(t *testing.T) {
	path := t.TempDir()
	writable, err := disk.OpenDir(path)
	if err != nil || disk.WriteFile(writable, "f", []byte("kept")) != nil || writable.Close() != nil {
		t.Fatal("cannot make the file: ", err)
	}
	folder, err := disk.ReadDir(path)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = folder.Close() }()
	err = disk.With(folder, "f", disk.Cached, func(f disk.File) error {
		_, err := f.WriteAt([]byte("lost"), 0)
		return err
	})
	if data, _ := disk.ReadFile(folder, "f"); err == nil || string(data) != "kept" {
		t.Errorf("a write gave %v, and the file holds %q", err, data)
	}
}
