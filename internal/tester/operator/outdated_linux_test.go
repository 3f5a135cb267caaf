package operator

import (
	"errors"
	"os"
	"slices"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// verifyOutdatedCopies requires that a command without agents either refuses the file of a copy, or saves it with all current
// nodes. It uses a temporary duplicate, so that the copies stay outdated.
func (f *fixture) verifyOutdatedCopies() {
	const duplicateDirectory = "duplicate"
	if f.hasAgents {
		return
	}
	for _, directory := range f.copies {
		requireNoError(f.T, errors.Join(os.RemoveAll(duplicateDirectory), os.CopyFS(duplicateDirectory, os.DirFS(directory))))
		if err := f.runCommand("cluster", "cancel-moves", duplicateDirectory); err != nil {
			continue
		}
		config, err := clusterfile.Load(duplicateDirectory)
		requireNoError(f.T, err)
		var urls, expectedURLs []string
		for _, node := range config.Nodes {
			urls = append(urls, config.FormatURL(node.HTTPAddress))
		}
		for _, shard := range f.status.Shards {
			for _, replica := range shard.Replicas {
				expectedURLs = append(expectedURLs, replica.URL)
			}
		}
		// The nodes of a goal that this file has begun can follow the current ones.
		if config.GetSharding().GetGoal() != nil {
			urls = urls[:min(len(urls), len(expectedURLs))]
		}
		if !slices.Equal(urls, expectedURLs) {
			f.Fatalf("`cancel-moves` has accepted the file of %s, and saved the nodes %v, expected %v", directory, urls, expectedURLs)
		}
	}
}
