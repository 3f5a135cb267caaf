package clusterfile

import (
	"os"
	"path/filepath"
)

// CatalogFileName is the copy of the catalog's document in the directory of a cluster that agents run.
const CatalogFileName = "catalog.json"

// HasCatalogFile reports whether CatalogFileName is beside the cluster file now.
func (c *Config) HasCatalogFile() bool {
	_, err := os.Stat(filepath.Join(c.GetDirectory(), CatalogFileName))
	return err == nil
}
