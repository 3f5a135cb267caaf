// Package upgrade tests rolling upgrades with two real builds: this one, and one with the build tag nextformat, which has
// the next format, a record that needs it, and the next protocol versions.
package upgrade
