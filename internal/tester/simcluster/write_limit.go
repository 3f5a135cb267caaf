package simcluster

import "github.com/puckett-rail/puckett/internal/core/rowstore"

// SetWriteLimit sets what the store reports until the process stops. bytesPerSecond is 0 for no limit.
func (n *Node) SetWriteLimit(bytesPerSecond float64, pressure rowstore.WritePressure) {
	n.cluster.Logf("%v has the write limit %v and the pressure %d", n.Address, bytesPerSecond, pressure)
	n.Store.WriteLimit, n.Store.WritePressure = bytesPerSecond, pressure
}

// limitWrites gives the stores of a node, a shard or all shards a limit of 32 bytes to 64 KiB a second.
func (f *faultInjector) limitWrites() func() {
	f.WriteLimitCount++
	node := f.drawNode()
	nodes := DrawOne(f.random, []*Node{node}, f.GetGroup(node.Address.GetShard()), f.nodes)
	for _, node := range nodes {
		pressure := DrawOne(f.random, rowstore.PressureNone, rowstore.PressureLatent, rowstore.PressureRecent, rowstore.PressureAtLimit)
		node.SetWriteLimit(float64(int(32)<<f.random.IntN(12)), pressure)
	}
	f.scheduleUndoAfter(f.drawDuration(2*f.duration), func() {
		for _, node := range nodes {
			node.SetWriteLimit(0, rowstore.PressureNone)
		}
	})
	return nil
}
