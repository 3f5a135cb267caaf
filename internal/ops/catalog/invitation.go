package catalog

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrInvalidInvitation means that a secret is unknown, has expired, or was used by another host.
var ErrInvalidInvitation = errors.New("the invitation is unknown, has expired or was used by another machine; run 'cluster invite' again")

// Invitation lets one machine join.
type Invitation struct {
	// Digest is the SHA-256 of the secret in hexadecimal.
	Digest string    `json:"sha256"`
	Expiry time.Time `json:"expiry"`
	// Host is the host to add. Its ID is empty until a machine has used the invitation.
	Host Host `json:"host"`
	// ReinstalledID, if it is set, is the existing host whose ID the machine takes. Its nodes start empty, as after a lost disk.
	ReinstalledID HostID `json:"reinstalled_id,omitempty"`
}

func computeDigest(secret string) string {
	digest := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(digest[:])
}

// AddInvitation returns the secret of a new invitation for host, and drops the earlier ones for its address and those expired at now.
func (d *Document) AddInvitation(host Host, now, expiry time.Time) (secret string, _ error) {
	dryRun := d.Clone()
	host.ID = HostID(rand.Text())
	if err := dryRun.AddHost(host); err != nil {
		return "", err
	}
	if err := dryRun.Validate(); err != nil {
		return "", err
	}
	return d.appendInvitation(Invitation{Expiry: expiry, Host: host}, now), nil
}

// AddReinstallation is AddInvitation for an empty machine that continues as host, which is in the cluster.
func (d *Document) AddReinstallation(host Host, now, expiry time.Time) (secret string) {
	return d.appendInvitation(Invitation{Expiry: expiry, Host: host, ReinstalledID: host.ID}, now)
}

func (d *Document) appendInvitation(invitation Invitation, now time.Time) (secret string) {
	secret = rand.Text()
	invitation.Digest, invitation.Expiry, invitation.Host.ID = computeDigest(secret), invitation.Expiry.UTC(), ""
	d.Invitations = slices.DeleteFunc(d.Invitations, func(earlier Invitation) bool {
		return earlier.Host.Address == invitation.Host.Address || now.After(earlier.Expiry)
	})
	d.Invitations = append(d.Invitations, invitation)
	return secret
}

// FindInvitation returns the invitation with secret, or nil.
func (d *Document) FindInvitation(secret string) *Invitation {
	digest := computeDigest(secret)
	if index := slices.IndexFunc(d.Invitations, func(invitation Invitation) bool { return invitation.Digest == digest }); index >= 0 {
		return &d.Invitations[index]
	}
	return nil
}

// GetHostID returns the ID of the admitted host.
func (i *Invitation) GetHostID() HostID { return cmp.Or(i.ReinstalledID, i.Host.ID) }

// RedeemInvitation admits the machine with hostID, and adds it unless it is reinstalled. A repeated call with the same
// hostID, or with the result of Invitation.GetHostID, changes nothing.
func (d *Document) RedeemInvitation(secret string, hostID HostID, now time.Time) error {
	invitation := d.FindInvitation(secret)
	if invitation == nil || now.After(invitation.Expiry) {
		return ErrInvalidInvitation
	}
	switch host := &invitation.Host; {
	case hostID == "":
		return fmt.Errorf("%w: the host ID is empty", ErrInvalidInvitation)
	case host.ID == "" && invitation.ReinstalledID != "":
		host.ID = hostID
		// The controller ends a drain that the invitation shows, which may have begun since its creation.
		if reinstalled := d.FindHost(invitation.ReinstalledID); reinstalled != nil {
			host.State = reinstalled.State
		}
	case host.ID == "":
		host.ID = hostID
		if err := d.AddHost(*host); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidInvitation, err)
		}
	case host.ID != hostID && invitation.ReinstalledID != hostID:
		return ErrInvalidInvitation
	}
	if d.FindHost(invitation.GetHostID()) == nil {
		return ErrInvalidInvitation
	}
	return nil
}

// FindInvitedZone is FindSmallestZone for upHosts and the invited hosts that are yet to start, except the one for address.
func (d *Document) FindInvitedZone(upHosts []Host, address string, now time.Time) int {
	expected := Document{Hosts: slices.Clone(upHosts)}
	for _, invitation := range d.Invitations {
		host := invitation.Host
		// An agent answers only some time after its admission.
		isStarting := host.ID == "" || d.FindHost(host.ID) != nil && expected.FindHost(host.ID) == nil && !d.hasInstanceOn(host.ID)
		if isStarting && host.Address != address && !now.After(invitation.Expiry) {
			host.State = HostActive
			expected.Hosts = append(expected.Hosts, host)
		}
	}
	return expected.FindSmallestZone()
}

func (d *Document) hasInstanceOn(hostID HostID) bool {
	return slices.ContainsFunc(d.ListReplicas(), func(id ReplicaID) bool {
		return slices.ContainsFunc(d.GetReplica(id).ListAssignedInstances(), func(instance Instance) bool { return instance.HostID == hostID })
	})
}
