// Package scenarios has scripted tests of the production core on the simulator. Each forces one
// schedule that random faults rarely produce, and states its expected result. Every scenario ends
// with the checks of a random run: the history, conservation, released locks and equal replicas.
//
// The tests named TestCase adapt failures that other systems have reported. Those named TestRule
// each guard one rule of the protocol, with the schedule that fails without it. The rules for a
// restart with an old or empty disk are tested in package replica.
//
// The cases in processes_test.go involve code outside the simulator, and run on real nodes unless -short is set.
package scenarios
