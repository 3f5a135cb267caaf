package node

import (
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// CheckFormerDirectory is datadir.Machine.CheckFormerDirectory for the instance of address with generation, whose directory is at dataPath.
func CheckFormerDirectory(cluster *clusterfile.Config, address wire.Address, generation replica.Generation, dataPath string) error {
	return newMachine(cluster).CheckFormerDirectory(&datadir.Instance{
		Address: address, Generation: generation, Name: clusterfile.FormatInstanceName(address, generation), Directory: cluster.ResolvePath(dataPath), DataPath: dataPath,
	})
}

// RemoveFormerMarker deletes the restart marker of the instance called name, unless its node is running.
func RemoveFormerMarker(cluster *clusterfile.Config, name string) error {
	return newMachine(cluster).LocateMarker(name).RemoveIfUnused()
}
