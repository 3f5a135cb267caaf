package replica

// IsReady reports whether the replica may serve current rows: Status.IsReady at the time of the last event, and MayServeRows.
func (r *Replica) IsReady() bool { return r.MayServeRows() && r.explainWait() == "" }
