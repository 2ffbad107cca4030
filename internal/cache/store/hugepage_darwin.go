package store

// adviseHugePages does nothing: macOS has no transparent huge pages.
func adviseHugePages([]byte) {}

func adviseSmallPages([]byte) {}

func populateMemory([]byte) {}
