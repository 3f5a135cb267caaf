package agent

// SetSourcePort sends the next change to port, on the host that has answered the last Load.
func (c *Cluster) SetSourcePort(port int) { c.source.BasePort = port + 2 }
