package rowstore

// Shipment is one checkpoint's tables. They have every row that changed after BaseIndex.
type Shipment struct {
	BaseIndex  uint64
	Checkpoint Checkpoint
	Tables     [][]byte
}

// Shipper is a Store whose checkpoints can replace the application of entries on another replica.
type Shipper interface {
	// TakeShipment returns the latest completed checkpoint once, or nil. Only checkpoints that begin after a call with
	// isLeader are kept.
	TakeShipment(isLeader bool) *Shipment
	// BeginShipmentInstall requires a checkpoint at or after BaseIndex, none in progress, and no row from after the shipment.
	// It has the contract of StateTransferWriter.BeginInstall.
	BeginShipmentInstall(shipment *Shipment, onDone func())
}
