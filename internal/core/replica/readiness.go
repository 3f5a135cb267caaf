package replica

// IsReady is Status.IsReady at the time of the last event.
func (r *Replica) IsReady() bool { return r.explainWait() == "" }
