package replica

// EncodeStateAsFormat4 returns a state record without the fields that format 5 added.
func EncodeStateAsFormat4(data []byte) []byte {
	state, err := decodeState(data)
	if err != nil {
		panic(err)
	}
	state.logBase, state.nextLogBase, state.hasLogBase, state.lossBound = position{}, position{}, false, lossBound{}
	state.acceptedEpoch, state.minGenerations, state.copySources = 0, GenerationSet{}, replicaSet{}
	clear(state.formerProgress[:])
	state.packedFormerProgress = 0
	// Each of these numbers now takes one byte: three positions, the epoch and the generations.
	encoded := state.appendTo(nil)
	return encoded[:len(encoded)-7-len(state.minGenerations)]
}

// EncodeStateAsPreviousRelease returns a state record of format 6 as that release writes it.
func EncodeStateAsPreviousRelease(data []byte) []byte {
	state, err := decodeState(data)
	if err != nil {
		panic(err)
	}
	state.packedFormerProgress = 0
	return state.appendTo(nil)
}
