// Package upgrade tests rolling upgrades with two real builds: this one, and one with the build tag previousformat, which
// refuses the current format and its records.
package upgrade
