package catalog

import (
	"fmt"
	"regexp"

	"github.com/puckett-rail/puckett/internal/core/format"
)

// DigestLength is the number of digits of a BuildDigest.
const DigestLength = 16

// BuildDigest identifies a puckett binary. It is a prefix of the hexadecimal SHA-256 of that file.
type BuildDigest string

var digestPattern = regexp.MustCompile(fmt.Sprintf("^[0-9a-f]{%d}$", DigestLength))

// Validate fails unless the digest is well-formed, and so a safe file name.
func (d BuildDigest) Validate() error {
	if !digestPattern.MatchString(string(d)) {
		return fmt.Errorf("the build is %.80q, expected %d lowercase hexadecimal digits, as in 'cluster status'", d, DigestLength)
	}
	return nil
}

// Release selects the binary and the format of all hosts.
type Release struct {
	// TargetBuild runs the nodes and agents. While it is empty, the binary that is installed on each host does.
	TargetBuild BuildDigest `json:"target_build,omitempty"`
	// PreviousBuild is the TargetBuild of a rollback, or empty if that is unknown.
	PreviousBuild BuildDigest `json:"previous_build,omitempty"`
	// ActiveFormat only rises. It is 0 until the first finalization.
	ActiveFormat format.Version `json:"active_format,omitempty"`
}

func (r *Release) validateDigests() error {
	for _, digest := range []BuildDigest{r.TargetBuild, r.PreviousBuild} {
		if digest != "" && digest.Validate() != nil {
			return digest.Validate()
		}
	}
	return nil
}
