// Package mutation marks the points at which a test build can introduce a deliberate defect, to show that the tests detect it.
//
// A call of IsActive takes a string literal, which names an entry of the lists in internal/tester/mutations. Several points
// may have one name. Without the build tag "mutation", IsActive is constant, and the compiler removes the defect.
package mutation

// Variable is the environment variable that names the active mutation of a build with the tag "mutation".
const Variable = "PUCKETT_TEST_MUTATION"
