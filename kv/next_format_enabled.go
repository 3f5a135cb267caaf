//go:build nextformat

package kv

// OperationCheckNothing only takes a shared lock. It exists in test builds, as an operation of the next format.
const OperationCheckNothing OperationKind = 31

func init() {
	operationDescriptors[OperationCheckNothing] = OperationDescriptor{Name: "check_nothing", Access: AccessCheck, Fields: FieldKey, MinFormat: 6}
}
