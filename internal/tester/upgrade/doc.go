// Package upgrade tests rolling upgrades with two real builds: this one, and the previous release.
package upgrade
