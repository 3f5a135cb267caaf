package admin

import (
	"cmp"
	"errors"
)

// SetUnready gives a reason outside the replica for which the node is not ready, and may stop acknowledging entries.
func (s *Status) SetUnready(reason string) {
	s.IsReady, s.IsOnlyApplying, s.Reason = false, false, reason
}

// CheckAvailable fails with the reason unless the node is ready with all its data, and has announced no stop.
// Whatever stops a replica on purpose requires this of both its peers.
func (s *Status) CheckAvailable() error {
	switch {
	case !s.IsReady || !s.HasRejoined:
		return errors.New(cmp.Or(s.Reason, "it has not rejoined"))
	case s.FileScrub.IsRepairing: // The release of format 6 stays ready meanwhile.
		return errors.New("it is about to replace its damaged files")
	}
	return nil
}
