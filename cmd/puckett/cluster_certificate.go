package main

import (
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/ops/agent"
)

const day = 24 * time.Hour

func newClusterCertificateCommand() *cobra.Command {
	return newCommandGroup("certificate", "Renew the node certificate, or issue one for a gateway", newCertificateRenewCommand(), newCertificateIssueCommand())
}

// addExpiryFlag adds --days, from which it sets expiry before the command runs.
func addExpiryFlag(command *cobra.Command, expiry *time.Time) {
	const maxDayCount = 36500
	dayCount := command.Flags().Int("days", int(pki.DefaultCertificateLifetime/day), "lifetime of the certificate")
	command.PreRunE = func(*cobra.Command, []string) error {
		if *dayCount < 1 || *dayCount > maxDayCount {
			return fmt.Errorf("--days is %d, expected 1 to %d", *dayCount, maxDayCount)
		}
		*expiry = time.Now().UTC().Add(time.Duration(*dayCount) * day)
		return nil
	}
}

func printCAExtension(output io.Writer, isCAExtended bool) {
	if isCAExtended {
		fmt.Fprintln(output, "Extended ca.pem to the same date. Copy it to every host, and to HTTPS and gRPC clients before their copy expires.")
	}
}

func newCertificateRenewCommand() *cobra.Command {
	var expiry time.Time
	command := newCredentialsCommand("renew DIR", "Renew node.pem, and ca.pem if it would expire earlier; needs ca-key.pem",
		func(command *cobra.Command, config *clusterfile.Config, _ []string) error {
			hosts, err := checkDirectoryIsCurrent(command.Context(), config)
			if err != nil {
				return err
			}
			files := config.Files
			files.Hosts = hosts
			isCAExtended, err := files.RenewNodeCertificate(expiry)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Renewed node.pem until %s. Running nodes and gateways use it within a second of its copy to their host.\n", expiry.Format(time.DateOnly))
			printCAExtension(command.OutOrStdout(), isCAExtended)
			return nil
		})
	addExpiryFlag(command, &expiry)
	return addManagedAction(command, func(command *cobra.Command, managed *agent.Cluster, _ []string) error {
		isCAExtended, err := managed.RenewCertificates(command.Context(), expiry)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Renewed node.pem until %s. The agents install it.\n", expiry.Format(time.DateOnly))
		if isCAExtended {
			fmt.Fprintln(command.OutOrStdout(), "Extended ca.pem to the same date. Copy it to HTTPS and gRPC clients before their copy expires.")
		}
		return nil
	})
}

func newCertificateIssueCommand() *cobra.Command {
	var expiry time.Time
	var names []string
	command := newCredentialsCommand("issue DIR OUTPUT_DIR", "Write or renew gateway.pem and gateway-key.pem, which give no access to the nodes; needs ca-key.pem",
		func(command *cobra.Command, config *clusterfile.Config, arguments []string) error {
			if err := fileutil.MakeDirectory(arguments[0], 0o700); err != nil {
				return err
			}
			certificatePath, keyPath := filepath.Join(arguments[0], "gateway.pem"), filepath.Join(arguments[0], "gateway-key.pem")
			isCAExtended, err := config.IssueGatewayCertificate(names, expiry, certificatePath, keyPath)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Issued %s until %s, with the key %s.\n", certificatePath, expiry.Format(time.DateOnly), keyPath)
			printCAExtension(command.OutOrStdout(), isCAExtended)
			return nil
		})
	command.Flags().StringSliceVar(&names, "names", nil, "host names and IP addresses by which clients reach the gateways")
	addExpiryFlag(command, &expiry)
	return command
}
