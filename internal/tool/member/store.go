package member

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// StoreFolder names the folder of a member's kth store, within the member's.
func StoreFolder(k int) string { return fmt.Sprint("store-", k) }

// CreateStore writes the settings of the member's kth store, for a machine that has the whole
// folder. It fills in the data folder, and the broker's certificate and key.
func (f *Folder) CreateStore(k int, file config.StoreFile) error {
	file.IdentityFile = f.Identity(brokerName)
	for _, path := range []*string{&file.Cluster, &file.Certificate, &file.Key} {
		*path = filepath.Join("..", *path)
	}
	return createStore(f.Path(StoreFolder(k)), file)
}

// ExportStore makes a folder with all that a store of the given broker needs, and nothing else.
// It returns the path of the store's settings.
func ExportStore(brokerFile, address, dir string) (_ string, err error) {
	broker, err := config.LoadBroker(brokerFile)
	if err != nil {
		return "", err
	}
	var from config.BrokerFile
	if err := cmp.Or(config.Read(brokerFile, &from), broker.CheckStoreAddress(address)); err != nil {
		return "", err
	}
	to := holderFiles(from.Member, brokerName, from.Fingerprint)
	if err := createStore(dir, config.StoreFile{BrokerFile: config.BrokerFile{IdentityFile: to}, Advertise: address}); err != nil {
		return "", err
	}
	defer undoing(dir, StoreFile, to.Cluster, to.Certificate, to.Key)(&err)
	for _, file := range []struct {
		from, to string
		mode     fs.FileMode
	}{{from.Cluster, to.Cluster, config.Public}, {from.Certificate, to.Certificate, config.Public}, {from.Key, to.Key, config.Secret}} {
		content, err := os.ReadFile(config.Beside(brokerFile, file.from))
		if err == nil {
			err = config.Create(filepath.Join(dir, file.to), content, file.mode)
		}
		if err != nil {
			return "", err
		}
	}
	return filepath.Join(dir, StoreFile), nil
}

func createStore(dir string, file config.StoreFile) error {
	// A folder that is in use would give the store another's files, or its data.
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty: a store needs a folder of its own", dir)
	}
	if err := disk.MakeDir(dir, 0o700); err != nil {
		return err
	}
	file.Data = DataFolder
	return config.Create(filepath.Join(dir, StoreFile), config.Encode(file), config.Public)
}
