package store

// orderMemory orders earlier loads before later loads, and earlier stores
// before later stores.
func orderMemory()
